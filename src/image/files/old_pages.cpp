#include "image/files/old_pages.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "base/kernel_time.h"
#include "base/timeouts/image.h"
#include "image/files/client_cache.h"
#include "image/files/mounts.h"
#include "image/files/nfs_writers.h"
#include "image/files/others_maps.h"
#include "image/proc.h"
#include "image/trace/smaps.h"

namespace ferry::image {
namespace {

constexpr off_t listed_bytes = 1024 * mebibyte;    // at a time
constexpr std::size_t block_bytes = 4 * mebibyte;  // read from the server at a time
constexpr int comparisons_max = 3;  // a write between the two reads makes a page differ too

// The offsets of the cached pages in a part of the file. About a file that the user neither owns
// nor may write, the kernel says that all is cached.
Result<std::vector<off_t>> find_cached_pages(int file, off_t start, std::uint64_t size) {
  void* const mapping = mmap(nullptr, size, PROT_NONE, MAP_PRIVATE, file, start);
  if (mapping == MAP_FAILED) return fail_errno("cannot map it");
  std::vector<unsigned char> states((size + page_bytes - 1) / page_bytes);
  const bool is_known = mincore(mapping, size, states.data()) == 0;
  munmap(mapping, size);
  if (!is_known) return fail_errno("cannot list its cached pages");
  std::vector<off_t> offsets;
  for (std::size_t page = 0; page < states.size(); ++page) {
    if ((states[page] & 1) != 0) offsets.push_back(start + static_cast<off_t>(page * page_bytes));
  }
  return offsets;
}

// Compares cached pages that lie within `block_bytes` of the first with the server's.
Result<bool> differs_from_server(int file, std::span<const off_t> pages) {
  struct alignas(page_bytes) Block : std::array<char, block_bytes> {};
  const auto servers = std::make_unique<Block>();
  const Fd direct = FERRY_TRY(open_file(path_to(file), O_RDONLY | O_DIRECT));
  const ssize_t size = pread(direct.get(), servers->data(),
                             pages.back() - pages.front() + page_bytes, pages.front());
  if (size < 0) return fail_errno("cannot read it from its server");
  for (std::array<char, page_bytes> cached{}; const off_t page : pages) {
    const off_t at = page - pages.front();
    const ssize_t count = pread(file, cached.data(), page_bytes, page);
    if (count < 0) return fail_errno("cannot read it");
    const ssize_t common = std::clamp<ssize_t>(size - at, 0, count);
    if (std::memcmp(cached.data(), servers->data() + at, common) != 0) return true;
  }
  return false;
}

Result<bool> is_any_old(int file, std::span<const off_t> pages) {
  while (!pages.empty()) {
    const auto end = std::ranges::lower_bound(pages, pages.front() + off_t{block_bytes});
    for (int comparisons = 1; FERRY_TRY(differs_from_server(file, {pages.begin(), end}));) {
      if (comparisons++ == comparisons_max) return true;
    }
    pages = {end, pages.end()};
  }
  return false;
}

// A process cannot read old pages of a file that it cannot open.
Result<bool> has_old_page(const std::string& path, Duration started) {
  const Result<Fd> cached = open_file(path, O_RDONLY | O_NONBLOCK);
  struct stat status{};
  if (!cached || fstat(cached->get(), &status) != 0 || !S_ISREG(status.st_mode) ||
      to_duration(status.st_ctim) + timeouts::server_clock_lag_max < started)
    return false;
  posix_fadvise(cached->get(), 0, 0, POSIX_FADV_DONTNEED);
  for (off_t start = 0; start < status.st_size; start += listed_bytes) {
    const off_t size = std::min(listed_bytes, status.st_size - start);
    const auto pages = FERRY_TRY(find_cached_pages(cached->get(), start, size));
    if (FERRY_TRY(is_any_old(cached->get(), pages))) return true;
  }
  return false;
}

// Opening a file takes a round trip, and a process may have written thousands.
std::set<std::string> mapped_here(const std::set<std::string>& paths) {
  std::set<std::string> mapped;
  if (paths.empty()) return mapped;
  for (const int other : list_proc(getpid(), "..").value_or(std::vector<int>())) {
    const std::string maps = read_maps_unless_stuck(other).value_or("");
    for (const SmapsEntry& entry : parse_smaps(maps)) {
      if (std::string path(entry.name); paths.contains(path)) mapped.insert(std::move(path));
    }
  }
  return mapped;
}

}  // namespace

Result<> check_no_old_pages(int pid, const std::vector<File>& files, Duration started,
                            const AcceptedLosses& accepted) {
  if (accepted.has(Loss::old_pages) || client_cache_lifetime(getpid()) == Duration()) return {};
  const Mounts mounts = FERRY_TRY(read_mounts(getpid()));
  std::set<std::string> paths = mapped_here(noted_network_paths(pid));
  for (const File& file : files) {
    if (is_held_at_server(file)) paths.insert(file.path);
  }
  for (const std::string& path : paths) {
    if (!has_client_cache(type_at(path, mounts))) continue;
    const Result<bool> is_old = has_old_page(path, started);
    if (!is_old) {
      return accepted.check(Loss::old_pages,
                            "the destination cannot tell whether it keeps old pages of {}: {}",
                            path, is_old.error().message);
    }
    if (!*is_old) continue;
    return accepted.check(Loss::old_pages,
                          "the destination keeps old pages of {}, since a process there has them "
                          "mapped; end that process",
                          path);
  }
  return {};
}

}  // namespace ferry::image
