#include "image/files/reserved_space.h"

#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <limits>
#include <span>

namespace ferry::image {
namespace {

constexpr off_t page_size_bytes = 4096;
constexpr off_t offset_max = std::numeric_limits<off_t>::max() / page_size_bytes * page_size_bytes;

void append(std::vector<Extent>& extents, Extent next) {
  if (extents.empty() || extents.back().end != next.start) return extents.push_back(next);
  extents.back().end = next.end;
}

// False if the file system has no such map.
bool add_unwritten(int descriptor, std::vector<Extent>& extents) {
  constexpr std::uint32_t batch = 256;
  std::vector<std::uint64_t> room((sizeof(fiemap) + batch * sizeof(fiemap_extent)) / 8);
  auto* const map = reinterpret_cast<fiemap*>(room.data());
  for (off_t from = 0;;) {
    map->fm_start = from;
    map->fm_length = FIEMAP_MAX_OFFSET;
    map->fm_extent_count = batch;
    if (ioctl(descriptor, FS_IOC_FIEMAP, map) != 0) return false;
    for (const fiemap_extent& each : std::span(&map->fm_extents[0], map->fm_mapped_extents)) {
      const auto start = static_cast<off_t>(each.fe_logical);
      from = start + static_cast<off_t>(each.fe_length);
      if ((each.fe_flags & FIEMAP_EXTENT_UNWRITTEN) != 0) append(extents, {start, from});
    }
    if (map->fm_mapped_extents < batch) return true;
  }
}

// On tmpfs, a reserved page is in the page cache or in swap. False before Linux 6.5.
bool add_cached(int descriptor, Extent hole, std::vector<Extent>& extents) {
  constexpr long cachestat_number = 451;
  if (hole.size() <= 0) return true;
  const std::array range{hole.start, hole.size()};
  std::array<off_t, 5> counts{};
  if (syscall(cachestat_number, descriptor, range.data(), counts.data(), 0) != 0) return false;
  const auto [cached, dirty, in_writeback, evicted, recently_evicted] = counts;
  const off_t pages = hole.size() / page_size_bytes;
  if (cached + evicted >= pages) append(extents, hole);
  if (cached + evicted >= pages || cached + evicted == 0) return true;
  const off_t middle = hole.start + pages / 2 * page_size_bytes;
  return add_cached(descriptor, {hole.start, middle}, extents) &&
         add_cached(descriptor, {middle, hole.end}, extents);
}

bool add_cached_holes(int descriptor, off_t size, std::vector<Extent>& extents) {
  for (off_t from = 0;;) {
    const Extent data = next_extent(descriptor, from, size);
    const off_t start = (from + page_size_bytes - 1) / page_size_bytes * page_size_bytes;
    if (data.size() == 0) return add_cached(descriptor, {start, offset_max}, extents);
    if (!add_cached(descriptor, {start, data.start}, extents)) return false;
    from = data.end;
  }
}

// In whole pages.
off_t count_data_bytes(int descriptor, off_t size) {
  off_t bytes = 0;
  for (Extent data; (data = next_extent(descriptor, data.end, size)).size() > 0;)
    bytes += (data.size() + page_size_bytes - 1) / page_size_bytes * page_size_bytes;
  return bytes;
}

// XFS reserves space behind a growing file by itself, and takes it back later.
bool has_asked_xfs(int descriptor) {
  fsxattr attributes{};
  return ioctl(descriptor, FS_IOC_FSGETXATTR, &attributes) == 0 &&
         (attributes.fsx_xflags & FS_XFLAG_PREALLOC) != 0;
}

}  // namespace

std::vector<Extent> reserved_extents(int descriptor) {
  struct stat status{};
  struct statfs kind{};
  if (fstat(descriptor, &status) != 0 || fstatfs(descriptor, &kind) != 0 ||
      (kind.f_type == XFS_SUPER_MAGIC && !has_asked_xfs(descriptor)))
    return {};
  const off_t size = status.st_size;
  std::vector<Extent> extents;
  if (kind.f_type == TMPFS_MAGIC ? add_cached_holes(descriptor, size, extents)
                                 : add_unwritten(descriptor, extents))
    return extents;
  const off_t allocated = status.st_blocks * S_BLKSIZE;
  if (allocated <= count_data_bytes(descriptor, size)) return {};
  return {{0, std::max(size, allocated)}};
}

// Without cachestat only a fault tells a reserved page from a hole: it turns the one into data, and
// adds a block for the other. So the search ends at the first hole.
Result<> check_reserved_space(int descriptor, const std::string& name,
                              const AcceptedLosses& accepted) {
  struct statfs kind{};
  struct stat first{};
  if (std::vector<Extent> unused; accepted.has(Loss::file_attributes) ||
                                  fstatfs(descriptor, &kind) != 0 || kind.f_type != TMPFS_MAGIC ||
                                  add_cached(descriptor, {0, page_size_bytes}, unused) ||
                                  fstat(descriptor, &first) != 0)
    return {};
  off_t unfound = first.st_blocks * S_BLKSIZE - count_data_bytes(descriptor, first.st_size);
  struct stat now = first;
  // The last huge page may reach beyond the end.
  for (off_t at = 0; unfound >= first.st_blksize;
       unfound -= page_size_bytes, at += page_size_bytes) {
    at = lseek(descriptor, at, SEEK_HOLE);
    const bool is_inside = at >= 0 && at < first.st_size;
    if (is_inside)
      munmap(mmap(nullptr, 1, PROT_READ, MAP_SHARED | MAP_POPULATE, descriptor, at), 1);
    if (is_inside && fstat(descriptor, &now) == 0 && now.st_blocks == first.st_blocks) continue;
    // A writer may have filled some of them meanwhile.
    if (fstat(descriptor, &now) == 0 &&
        now.st_blocks * S_BLKSIZE - count_data_bytes(descriptor, offset_max) < now.st_blksize)
      break;
    return accepted.check(Loss::file_attributes,
                          "{} has space reserved that may lie beyond its end, and a tmpfs before "
                          "Linux 6.5 does not tell where",
                          name);
  }
  return {};
}

}  // namespace ferry::image
