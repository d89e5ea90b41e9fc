#include "image/memory/mappings.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <ranges>

#include "image/files/devices.h"
#include "image/files/notes.h"
#include "image/memory/poisoned_pages.h"
#include "image/memory/shared_holes.h"
#include "image/memory/vm_flags.h"
#include "image/proc.h"
#include "image/process.h"
#include "image/trace/remote_memory.h"
#include "image/trace/smaps.h"

namespace ferry::image {
namespace {

Result<> check_movable(const SmapsEntry& entry) {
  if (entry.has("io") || entry.has("pf") || entry.has("mm") ||
      entry.name.starts_with("anon_inode") || entry.name.starts_with("/[aio]") ||
      entry.name.starts_with("socket:")) {
    return fail("it has mapped {}", describe_device(entry.name));
  }
  if (entry.name.starts_with("/SYSV")) return fail("it has System V shared memory attached");
  if (entry.has("ss")) return fail("it has a shadow stack; switch that off in GLIBC_TUNABLES");
  if (const auto flag = find_unknown_flag(entry.flags)) {
    return fail("its mapping at {:#x} has '{}' in its VmFlags, which ferry cannot keep",
                entry.range.start, *flag);
  }
  // The kernel itself gives a key to memory that can only be executed.
  if (entry.protection_key != 0 && entry.protection() != PROT_EXEC)
    return fail("its mapping at {:#x} has a key from pkey_mprotect", entry.range.start);
  if (entry.range.start < stub::end && entry.range.end() > stub::code) {
    return fail("it uses the addresses from {:#x}, which ferry needs", stub::code);
  }
  return {};
}

bool is_anonymous(const SmapsEntry& entry) {
  return !entry.shared() && (!entry.name.starts_with('/') || entry.name == "/dev/zero" ||
                             entry.name == "/anon_hugepage (deleted)");
}

// From Linux 6.1 to 6.5, smaps does not count a transparent huge page that is inaccessible, by
// mprotect() or for the moment by NUMA balancing. So a count of zero proves nothing where one fits.
bool may_have_own_pages(const SmapsEntry& entry) {
  return entry.private_bytes > 0 ||
         (is_anonymous(entry) && !entry.has("ht") && entry.range.size >= huge_page_bytes);
}

Mapping shape_of(const SmapsEntry& entry) {
  Mapping mapping{.range = entry.range,
                  .protection = entry.protection(),
                  .vm_flags = std::string(entry.flags),
                  .may_have_guards = entry.has("gu"),
                  .used_bytes = entry.private_bytes,
                  .lazily_freed_bytes = entry.lazily_freed_bytes};
  mapping.flags = (entry.shared() ? MAP_SHARED : MAP_PRIVATE) |
                  (entry.has("gd") ? MAP_GROWSDOWN : 0) | (entry.has("nr") ? MAP_NORESERVE : 0);
  for (const VmFlag& flag : known_vm_flags()) {
    if (flag.advice && entry.has(flag.name)) mapping.advice.push_back(*flag.advice);
  }
  if (may_have_own_pages(entry)) mapping.contents = Contents::changed_pages;
  return mapping;
}

Mapping with_hugetlb_pages(Mapping mapping, const SmapsEntry& entry) {
  if (!entry.has("ht")) return mapping;
  mapping.flags |= MAP_HUGETLB | std::countr_zero(entry.page_size_bytes) << MAP_HUGE_SHIFT;
  return mapping;
}

Mapping describe_claimed(const SmapsEntry& entry, Section claim, FileTable& files) {
  Mapping mapping = shape_of(entry);
  mapping.offset = entry.offset;
  mapping.file_writable = entry.shared() && entry.has("mw");
  if (entry.shared()) mapping.contents = Contents::none;
  mapping.file = files.add_claimed({.path = std::string(entry.name),
                                    .kind = FileKind::claimed,
                                    .stamp = {entry.inode},
                                    .device = entry.device,
                                    .claim = std::move(claim)});
  return mapping;
}

class MappingInspector {
 public:
  MappingInspector(int pid, const std::vector<SmapsEntry>& entries, FileTable& files,
                   const AcceptedLosses& accepted)
      : pid_(pid), entries_(entries), files_(files), accepted_(accepted) {}

  Result<Mapping> describe(const SmapsEntry& entry) {
    FERRY_TRY(check_movable(entry));
    Mapping mapping = shape_of(entry);
    if (is_anonymous(entry)) return with_hugetlb_pages(std::move(mapping), entry);
    if (stands_for_poisoned_pages(entry)) {
      mapping.contents = Contents::all_pages;
      mapping.bytes_sent_whole = entry.range.size;
      return mapping;
    }
    mapping.offset = entry.offset;
    mapping.file_writable = entry.shared() && entry.has("mw");
    const FileTable::Mapped mapped{.path = std::string(entry.name),
                                   .device = entry.device,
                                   .inode = entry.inode,
                                   .shared = entry.shared(),
                                   .written = mapping.file_writable,
                                   .executed = (mapping.protection & PROT_EXEC) != 0,
                                   .pid = pid_};
    mapping.file = FERRY_TRY(files_.add_mapped(mapped));
    if (mapping.file) return mapping;
    // Its file is gone, as a library is after an upgrade, or it never had one.
    mapping.contents = Contents::all_pages;
    mapping.bytes_sent_whole = FERRY_TRY(bytes_within_file(entry));
    mapping.may_have_holes = may_have_holes(pid_, entry);
    mapping.used_bytes = mapping.may_have_holes ? entry.resident_bytes : entry.range.size;
    mapping = FERRY_TRY(entry.shared() ? describe_shared(std::move(mapping), entry, mapped)
                                       : describe_private(std::move(mapping), entry, mapped));
    if (mapping.file && mapping.bytes_sent_whole > 0 && is_data_on_disk(entry))
      files_.keep_on_disk(*mapping.file, mapped, entry.offset, mapping.bytes_sent_whole);
    return mapping;
  }

 private:
  // The size of a file that is only mapped cannot be queried, but it can be found: a page past the
  // end cannot be read. An inaccessible private mapping, such as a gap in a library, often reaches
  // past the end.
  Result<std::uint64_t> bytes_within_file(const SmapsEntry& entry) const {
    const Range range = entry.range;
    if (entry.resident_bytes == range.size || entry.has("ht") || entry.has("gu")) return range.size;
    const RemoteMemory memory = FERRY_TRY(RemoteMemory::open(pid_));
    const auto is_readable = [&](std::uint64_t page) {
      return memory.load<std::byte>(range.start + page * page_bytes).has_value();
    };
    const auto pages = std::views::iota(std::uint64_t{0}, range.size / page_bytes);
    if (is_readable(pages.back())) return range.size;
    if (entry.protection() == PROT_NONE && !entry.shared())
      return *std::ranges::partition_point(pages, is_readable) * page_bytes;
    return fail("its mapping at {:#x} reaches past the end of {}, which it no longer has open",
                range.start, entry.name);
  }

  // Hugetlb pages are kept only where no file is needed to tie two mappings together.
  Result<Mapping> describe_shared(Mapping mapping, const SmapsEntry& entry,
                                  const FileTable::Mapped& mapped) {
    const FileIndex file = files_.add_shared_memory(mapped, entry.offset + entry.range.size);
    if (entry.has("ht") && files_.has_several_users(file))
      return fail("it shares hugetlb pages at {:#x} with another process", entry.range.start);
    // No view can be made of hugetlb pages: see shared_memory_views.h.
    if (entry.has("ht")) {
      FERRY_TRY(accepted_.check(Loss::deleted_mappings,
                                "its shared hugetlb memory at {:#x} may have pages that are not "
                                "mapped, which only remap_file_pages could reach",
                                entry.range.start));
    }
    const auto same_file = [&](const SmapsEntry& other) {
      return other.device == entry.device && other.inode == entry.inode;
    };
    if (entry.has("ht") && entry.has("mw") && std::ranges::count_if(entries_, same_file) == 1)
      return with_hugetlb_pages(std::move(mapping), entry);
    mapping.file = file;
    return mapping;
  }

  // The file's contents under a written page cannot be read, so such a mapping becomes anonymous.
  Result<Mapping> describe_private(Mapping mapping, const SmapsEntry& entry,
                                   const FileTable::Mapped& mapped) {
    if (entry.private_bytes == 0 && !entry.has("ht")) {
      const std::uint64_t bytes = mapping.bytes_sent_whole;
      mapping.file = files_.add_stand_in(mapped, bytes == 0 ? 0 : entry.offset + bytes);
      return mapping;
    }
    if (!is_program(entry)) {
      FERRY_TRY(accepted_.check(Loss::deleted_mappings,
                                "it has a changed, private mapping of {}, whose file is gone, so "
                                "that pages which it discards later would read as zeros",
                                entry.name));
    }
    // Reading reserved huge pages would take them from the pool.
    if (entry.has("ht") && mapping.protection == PROT_NONE)
      return with_hugetlb_pages(shape_of(entry), entry);
    return with_hugetlb_pages(std::move(mapping), entry);
  }

  // The kernel can drop such a file's pages unless they are locked. A small one is better off in
  // memory, which needs no disk.
  bool is_data_on_disk(const SmapsEntry& entry) const {
    constexpr std::uint64_t bytes_min = 4 * mebibyte;
    return entry.range.size >= bytes_min && !entry.has("ht") && !entry.has("lo") &&
           !is_program(entry) && !is_system_path(entry.name, false) &&
           !is_tmpfs(pid_, entry.device);
  }

  // A program or library does not discard its own variables.
  bool is_program(const SmapsEntry& entry) const {
    return std::ranges::any_of(entries_, [&](const SmapsEntry& other) {
      return other.name == entry.name && other.has("ex");
    });
  }

  int pid_;
  const std::vector<SmapsEntry>& entries_;
  FileTable& files_;
  const AcceptedLosses& accepted_;
};

}  // namespace

Ranges ranges_of(const Layout& layout) {
  Ranges ranges;
  for (const Mapping& mapping : layout.mappings) append(ranges, mapping.range);
  return ranges;
}

std::vector<Address> starts_of(const Layout& layout) {
  std::vector<Address> starts;
  starts.reserve(layout.mappings.size());
  for (const Mapping& mapping : layout.mappings) starts.push_back(mapping.range.start);
  return starts;
}

std::uint64_t used_bytes_of(const Layout& layout) {
  std::uint64_t bytes = 0;
  for (const Mapping& mapping : layout.mappings) bytes += mapping.used_bytes;
  return bytes;
}

Result<Layout> inspect_mappings(int pid, std::string_view smaps, FileTable& files,
                                const AcceptedLosses& accepted, const ClaimMapping& claim) {
  const std::vector<SmapsEntry> entries = parse_smaps(smaps);
  MappingInspector inspector(pid, entries, files, accepted);
  Layout layout;
  for (const SmapsEntry& entry : entries) {
    if (entry.name == "[vdso]") {
      layout.vdso = entry.range.start;
      layout.vdso_sealed = entry.has("sl");
    }
    if (entry.belongs_to_host()) continue;
    Claim claimed = claim ? FERRY_TRY(claim(entry)) : Claim();
    if (claimed.kind == Claim::Kind::taken)
      layout.mappings.push_back(describe_claimed(entry, std::move(claimed.section), files));
    if (claimed.kind == Claim::Kind::none)
      layout.mappings.push_back(FERRY_TRY(inspector.describe(entry)));
  }
  if (layout.vdso == 0) return fail("the process has ended");
  return layout;
}

Result<> check_mapping_kinds(std::string_view maps, const ClaimMapping& claim) {
  for (const SmapsEntry& entry : parse_smaps(maps)) {
    if (entry.belongs_to_host()) continue;
    Result<> movable = check_movable(entry);
    if (!movable && FERRY_TRY(claim(entry)).kind == Claim::Kind::none) return movable;
  }
  return {};
}

Result<std::vector<Range>> anonymous_mappings(int pid) {
  const std::string text = FERRY_TRY(read_proc(pid, "maps"));
  std::vector<Range> ranges;
  for (const SmapsEntry& entry : parse_smaps(text)) {
    if (entry.inode == 0 && entry.permissions == "rw-p") ranges.push_back(entry.range);
  }
  return ranges;
}

Result<std::vector<Range>> kernel_mappings(int pid) {
  const std::string text = FERRY_TRY(read_proc(pid, "maps"));
  std::vector<Range> ranges;
  for (const SmapsEntry& entry : parse_smaps(text)) {
    if (entry.of_kernel())
      ranges.insert(entry.name == "[vdso]" ? ranges.begin() : ranges.end(), entry.range);
  }
  if (ranges.empty()) return fail("the process has ended");
  return ranges;
}

}  // namespace ferry::image
