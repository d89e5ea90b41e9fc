#include "image/memory/mappings.h"

#include <sys/mman.h>
#include <sys/sysmacros.h>

#include <algorithm>

#include "image/files/devices.h"
#include "image/proc.h"
#include "image/process.h"

namespace ferry::image {
namespace {

// One entry of /proc/PID/maps or smaps.
struct Entry {
  Range range;
  std::string_view permissions;
  std::uint64_t offset = 0;
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  std::string_view name;
  std::uint64_t private_bytes = 0;
  std::string_view flags;

  bool has(std::string_view flag) const { return flags.find(flag) != flags.npos; }
  bool shared() const { return permissions[3] == 's'; }
  bool of_kernel() const { return name == "[vdso]" || name.starts_with("[vvar"); }
};

// "MAJOR:MINOR"
std::uint64_t parse_device(std::string_view word) {
  return makedev(leading_number(word, 16), leading_number(word.substr(word.find(':') + 1), 16));
}

Entry parse_heading(std::string_view line) {
  const auto words = words_of(line);
  const Address start = leading_number(words.at(0), 16);
  const Address end = leading_number(words[0].substr(words[0].find('-') + 1), 16);
  return {.range = {start, end - start},
          .permissions = words.at(1),
          .offset = leading_number(words.at(2), 16),
          .device = parse_device(words.at(3)),
          .inode = leading_number(words.at(4)),
          .name = words.size() > 5 ? line.substr(words[5].data() - line.data()) : ""};
}

std::vector<Entry> parse_entries(std::string_view text) {
  std::vector<Entry> entries;
  for (const std::string_view line : lines_of(text)) {
    if (line[0] < 'A' || line[0] > 'Z') {
      entries.push_back(parse_heading(line));
    } else if (line.starts_with("Anonymous:") || line.starts_with("Swap:") ||
               line.starts_with("Private_Hugetlb:")) {
      entries.back().private_bytes += leading_number(words_of(line).at(1)) * kibibyte;
    } else if (line.starts_with("VmFlags:")) {
      entries.back().flags = line.substr(line.find(':'));
    }
  }
  return entries;
}

// Each host supplies these itself.
bool belongs_to_host(const Entry& entry) {
  return entry.of_kernel() || entry.name == "[vsyscall]" || entry.name == "[uprobes]" ||
         (entry.range.start >= stub::code && entry.range.end() <= stub::parking);
}

Result<> check_movable(const Entry& entry) {
  if (entry.has("io") || entry.has("pf") || entry.has("mm") ||
      entry.name.starts_with("anon_inode") || entry.name.starts_with("/[aio]") ||
      entry.name.starts_with("socket:")) {
    return fail("it has mapped {}", describe_device(entry.name));
  }
  if (entry.name.starts_with("/SYSV")) return fail("it has System V shared memory attached");
  if (entry.has("ss")) return fail("it has a shadow stack; switch that off in GLIBC_TUNABLES");
  if (entry.range.start < stub::end && entry.range.end() > stub::code) {
    return fail("it uses the addresses from {:#x}, which ferry needs", stub::code);
  }
  return {};
}

// The kernel says so since Linux 6.19. Before that, a search of all memory would take too long, but
// the stacks of threads, where the C library puts guards, are small and take no huge pages.
bool may_have_guards(const Entry& entry) {
  constexpr std::uint64_t stacks_bytes_max = 32 * mebibyte;
  return entry.has("gu") ||
         (entry.has("nh") && entry.inode == 0 && entry.private_bytes <= stacks_bytes_max);
}

Mapping shape_of(const Entry& entry) {
  constexpr std::array<std::pair<std::string_view, int>, 8> kinds_of_advice{
      {{"hg", MADV_HUGEPAGE},
       {"nh", MADV_NOHUGEPAGE},
       {"dc", MADV_DONTFORK},
       {"dd", MADV_DONTDUMP},
       {"wf", MADV_WIPEONFORK},
       {"mg", MADV_MERGEABLE},
       {"sr", MADV_SEQUENTIAL},
       {"rr", MADV_RANDOM}}};
  Mapping mapping{.range = entry.range,
                  .locked = entry.has("lo"),
                  .sealed = entry.has("sl"),
                  .may_have_guards = may_have_guards(entry)};
  mapping.protection = (entry.permissions[0] == 'r' ? PROT_READ : 0) |
                       (entry.permissions[1] == 'w' ? PROT_WRITE : 0) |
                       (entry.permissions[2] == 'x' ? PROT_EXEC : 0);
  mapping.flags = (entry.shared() ? MAP_SHARED : MAP_PRIVATE) |
                  (entry.has("gd") ? MAP_GROWSDOWN : 0) | (entry.has("nr") ? MAP_NORESERVE : 0);
  for (const auto& [flag, advice] : kinds_of_advice) {
    if (entry.has(flag)) mapping.advice.push_back(advice);
  }
  if (entry.private_bytes > 0) mapping.contents = Contents::changed_pages;
  return mapping;
}

Result<Mapping> describe(const Entry& entry, FileTable& files) {
  FERRY_TRY(check_movable(entry));
  Mapping mapping = shape_of(entry);
  if (!entry.shared() && (!entry.name.starts_with('/') || entry.name == "/dev/zero"))
    return mapping;
  mapping.offset = entry.offset;
  mapping.file_writable = entry.shared() && entry.has("mw");
  const FileTable::Mapped mapped{.path = std::string(entry.name),
                                 .device = entry.device,
                                 .inode = entry.inode,
                                 .shared = entry.shared(),
                                 .written = mapping.file_writable,
                                 .executed = (mapping.protection & PROT_EXEC) != 0};
  mapping.file = FERRY_TRY(files.add_mapped(mapped));
  if (mapping.file) return mapping;
  // To read a reserve of huge pages would take them from the pool.
  if (!entry.shared() && entry.has("ht") && mapping.protection == PROT_NONE) return mapping;
  // Its file is gone, as a library is after an upgrade, or it never had one.
  mapping.contents = Contents::all_pages;
  const std::uint64_t file_size = entry.offset + entry.range.size;
  if (entry.shared()) {
    mapping.file = files.add_shared_memory(mapped, file_size);
  } else if (entry.private_bytes == 0 && !entry.has("ht")) {
    mapping.file = files.add_stand_in(mapped, file_size);
  }
  return mapping;
}

}  // namespace

Result<Layout> survey_mappings(std::string_view smaps, FileTable& files, bool frozen) {
  const std::string transient = fmt::format("/memfd:{} ", transient_memfd_name);
  Layout layout;
  for (const Entry& entry : parse_entries(smaps)) {
    if (entry.name == "[vdso]") layout.vdso = entry.range.start;
    if (belongs_to_host(entry)) continue;
    if (entry.name.starts_with(transient)) {
      if (frozen) return fail("it still has a link to another process mapped");
      continue;
    }
    layout.mappings.push_back(FERRY_TRY(describe(entry, files)));
    const bool whole = layout.mappings.back().contents == Contents::all_pages;
    layout.private_bytes += whole ? entry.range.size : entry.private_bytes;
  }
  if (layout.vdso == 0) return fail("the process has ended");
  return layout;
}

Result<std::vector<Range>> anonymous_mappings(int pid) {
  const std::string text = FERRY_TRY(read_proc(pid, "maps"));
  std::vector<Range> ranges;
  for (const Entry& entry : parse_entries(text)) {
    if (entry.inode == 0 && entry.permissions == "rw-p") ranges.push_back(entry.range);
  }
  return ranges;
}

std::vector<SharedMapping> shared_mappings(int pid) {
  const std::string text = read_proc(pid, "maps").value_or("");
  std::vector<SharedMapping> found;
  for (const Entry& entry : parse_entries(text)) {
    if (entry.shared()) found.push_back({entry.device, entry.inode, entry.permissions[1] == 'w'});
  }
  return found;
}

Result<std::vector<Range>> kernel_mappings(int pid) {
  const std::string text = FERRY_TRY(read_proc(pid, "maps"));
  std::vector<Range> ranges;
  for (const Entry& entry : parse_entries(text)) {
    if (entry.of_kernel())
      ranges.insert(entry.name == "[vdso]" ? ranges.begin() : ranges.end(), entry.range);
  }
  if (ranges.empty()) return fail("the process has ended");
  return ranges;
}

}  // namespace ferry::image
