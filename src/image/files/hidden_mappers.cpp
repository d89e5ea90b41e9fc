#include "image/files/hidden_mappers.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <memory>
#include <mutex>
#include <unordered_map>

#include "image/borrow.h"
#include "image/files/others_maps.h"
#include "image/files/sharers.h"
#include "image/files/sole_use.h"
#include "image/proc.h"
#include "image/trace/pagemap.h"
#include "image/trace/smaps.h"

namespace ferry::image {
namespace {

constexpr std::uint64_t probe_bytes = 64 * mebibyte;

struct Mappings {
  std::uint64_t shown = 0;
  std::uint64_t all = 0;
};
using MappingsByOffset = std::unordered_map<std::uint64_t, Mappings>;

// On overlayfs and btrfs, /proc/PID/maps may give a file another device than stat does.
std::vector<SmapsEntry> mappings_of(const File& file, std::string_view maps) {
  if (maps.find(fmt::format(" {} ", file.stamp.inode)) == maps.npos) return {};
  std::vector<SmapsEntry> entries = parse_smaps(maps);
  std::erase_if(entries, [&](const SmapsEntry& entry) {
    return entry.inode != file.stamp.inode ||
           (entry.device != file.device && entry.name != file.path);
  });
  return entries;
}

std::vector<int> descriptors_of_file(int pid, const File& file) {
  std::vector<int> numbers = list_proc(pid, "fd").value_or(std::vector<int>());
  std::erase_if(numbers, [&](int number) {
    const std::string link = proc_path(pid, fmt::format("fd/{}", number));
    return read_link(link).value_or("") != file.path ||
           inode_at(link) != Inode{file.device, file.stamp.inode};
  });
  return numbers;
}

// Only root learns more than whether there are several.
std::uint64_t count_mappings(std::uint64_t entry, const Fd& counts) {
  if (pagemap_entry::is_exclusive(entry)) return 1;
  const auto frame = static_cast<off_t>(entry & ((1ULL << 55) - 1));
  std::uint64_t count = 0;
  const bool is_known = frame != 0 && pread(counts.get(), &count, sizeof count, frame * 8) == 8;
  return is_known ? count : UINT64_MAX;
}

// A process that has ended meanwhile explains nothing.
void add_pages(int pid, const SmapsEntry& mapping, MappingsByOffset& pages) {
  const Fd pagemap(open(proc_path(pid, "pagemap").c_str(), O_RDONLY | O_CLOEXEC));
  const Fd counts(open("/proc/kpagecount", O_RDONLY | O_CLOEXEC));
  const auto add = [&](Address at, std::uint64_t entry) {
    if (!pagemap_entry::is_present(entry)) return;
    Mappings& page = pages[at - mapping.range.start + mapping.offset];
    page = {page.shown + 1, std::max(page.all, count_mappings(entry, counts))};
  };
  std::ignore = pagemap_entry::for_each(pagemap.get(), mapping.range, add);
}

// Maps the pages in the cache that no visible process has. Each must then have only that mapping.
bool is_rest_unmapped(const Fd& file, Range part, const MappingsByOffset& shown) {
  void* const start =
      mmap(nullptr, part.size, PROT_READ, MAP_PRIVATE, file.get(), static_cast<off_t>(part.start));
  if (start == MAP_FAILED) return false;
  const auto unmap = [&](char* mapped) { munmap(mapped, part.size); };
  const std::unique_ptr<char, decltype(unmap)> probe(static_cast<char*>(start), unmap);
  std::vector<unsigned char> wanted((part.size + page_bytes - 1) / page_bytes);
  if (madvise(start, part.size, MADV_RANDOM) != 0 || mincore(start, part.size, wanted.data()) != 0)
    return false;
  for (std::size_t page = 0; page < wanted.size(); ++page)
    wanted[page] &= shown.contains(part.start + page * page_bytes) ? 0 : 1;
  for (auto first = std::ranges::find(wanted, 1); first != wanted.end();) {
    const auto end = std::find(first, wanted.end(), 0);
    if (madvise(probe.get() + (first - wanted.begin()) * page_bytes, (end - first) * page_bytes,
                MADV_POPULATE_READ) != 0)
      return false;
    first = std::find(end, wanted.end(), 1);
  }
  const Range range{reinterpret_cast<Address>(start), wanted.size() * page_bytes};
  const Fd pagemap(open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
  bool is_alone = true;
  const auto check = [&](Address at, std::uint64_t entry) {
    if (wanted[(at - range.start) / page_bytes] != 0 && pagemap_entry::is_present(entry))
      is_alone &= pagemap_entry::is_exclusive(entry);
  };
  return pagemap_entry::for_each(pagemap.get(), range, check) && is_alone;
}

// mincore tells the truth only to a file's owner, which O_NOATIME demands too, and not on
// hugetlbfs.
bool is_rest_unmapped(const std::string& way, const MappingsByOffset& shown) {
  const Fd file(open(way.c_str(), O_RDONLY | O_NOATIME | O_NONBLOCK | O_CLOEXEC));
  struct stat status{};
  struct statfs disk{};
  if (fstat(file.get(), &status) != 0 || fstatfs(file.get(), &disk) != 0 ||
      disk.f_type == HUGETLBFS_MAGIC)
    return false;
  const std::uint64_t size = status.st_size;
  for (std::uint64_t offset = 0; offset < size; offset += probe_bytes) {
    if (!is_rest_unmapped(file, {offset, std::min(probe_bytes, size - offset)}, shown))
      return false;
  }
  return true;
}

// Only these pass descriptors. A service's output often goes to the system's log.
bool has_unix_socket(int pid) {
  return std::ranges::any_of(list_proc(pid, "fd").value_or(std::vector<int>()), [&](int number) {
    const std::string link = proc_path(pid, fmt::format("fd/{}", number));
    std::array<char, 32> protocol{};
    return number != STDOUT_FILENO && number != STDERR_FILENO &&
           read_link(link).value_or("").starts_with("socket:") &&
           getxattr(link.c_str(), "system.sockprotoname", protocol.data(), protocol.size()) > 0 &&
           std::string_view(protocol.data()).starts_with("UNIX");
  });
}

}  // namespace

HiddenMappers::HiddenMappers(int pid, int stuck_pid)
    : pid_(pid), may_have_ranks_descriptors_(has_unix_socket(stuck_pid)) {
  for (const int each : list_proc(getpid(), "..").value_or(std::vector<int>()))
    maps_[each] = read_maps_unless_stuck(each).value_or("");
}

// Only root may open the links in map_files.
std::string HiddenMappers::find_way_to(const File& file) const {
  const Inode inode{file.device, file.stamp.inode};
  std::string way = seen_by(pid_, file.path);
  if (inode_at(way) == inode) return way;
  way.clear();
  const std::string own_space = pid_namespace_of(pid_);
  for (const auto& [pid, maps] : maps_) {
    if (pid_namespace_of(pid) != own_space) continue;
    if (const std::vector<int> numbers = descriptors_of_file(pid, file); !numbers.empty())
      return proc_path(pid, fmt::format("fd/{}", numbers.front()));
    for (const SmapsEntry& each : mappings_of(file, maps))
      way = proc_path(pid, fmt::format("map_files/{:x}-{:x}", each.range.start, each.range.end()));
  }
  return way;
}

// A lease through the rank's own descriptor does not count that one's open file.
bool HiddenMappers::is_open_only_in_rank(const File& file, const std::string& way) const {
  if (is_open_to_no_other(Fd(open(way.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)),
                          file.written ? Others::in_any_way : Others::writing))
    return true;
  if (may_have_ranks_descriptors_) return false;
  const std::string own_space = pid_namespace_of(pid_);
  for (const auto& [pid, maps] : maps_) {
    if (pid_namespace_of(pid) != own_space) continue;
    for (const int number : descriptors_of_file(pid, file)) {
      const Result<Fd> held =
          open_pidfd(pid).and_then([&](const Fd& pidfd) { return borrow(pidfd.get(), number); });
      if (held && is_open_to_no_other(*held, Others::in_any_way)) return true;
    }
  }
  return false;
}

// A lease misses a process to which the rank has passed its descriptor, so the pages count too.
bool HiddenMappers::may_use(const File& file) const {
  // No outsider can open anonymous memory, and programs and libraries are only read.
  if (!file.path.starts_with('/') || file.path == "/dev/zero (deleted)") return false;
  if (file.executed && !file.written && !file.mapped_shared) return false;
  if (file.networked) return true;  // its server may be the one that hangs
  static std::mutex probing;        // one probe would count another's pages
  const std::scoped_lock alone(probing);
  MappingsByOffset pages;
  for (const auto& [pid, maps] : maps_) {
    for (const SmapsEntry& mapping : mappings_of(file, maps)) add_pages(pid, mapping, pages);
  }
  const auto has_hidden = [](const auto& page) { return page.second.all > page.second.shown; };
  const std::string way = find_way_to(file);
  return std::ranges::any_of(pages, has_hidden) || !is_rest_unmapped(way, pages) ||
         !is_open_only_in_rank(file, way);
}

}  // namespace ferry::image
