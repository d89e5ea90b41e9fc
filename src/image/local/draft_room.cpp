#include "image/local/draft_room.h"

#include <fcntl.h>
#include <sys/statvfs.h>

#include "image/local/left_stores.h"
#include "image/local/paths.h"
#include "image/local/seal.h"

namespace ferry::image::local {
namespace {

// A smaller part of the disk does not count, which also bounds the number of files that are opened.
constexpr std::uint64_t drafts_on_a_disk_max = 64;

}  // namespace

std::uint64_t find_draft_bytes(int top, const Tree& tree, const RootPlan& root) {
  struct statvfs disk{};
  if (root.is_file || fstatvfs(top, &disk) != 0) return 0;
  std::uint64_t largest = 0;
  for (const Directory& directory : tree) {
    for (const Entry& entry : directory.entries) {
      const std::uint64_t bytes = entry.status.allocated_bytes;
      if (S_ISREG(entry.status.mode) &&
          bytes > std::max(largest, root.disk_bytes / drafts_on_a_disk_max) &&
          bytes <= disk.f_bavail * disk.f_frsize && entry.status.times.modified >= root.started &&
          !is_open(open_below(top, joined(directory.path, entry.name), O_PATH).get(),
                   OpenFor::writing))
        largest = bytes;
    }
  }
  return largest;
}

Result<> check_room_for_draft(const RootPlan& root, const std::string& site,
                              std::uint64_t copy_bytes, const AcceptedLosses& accepted) {
  struct statvfs disk{};
  // A drain accepts peaks by itself when no node takes the ranks before their deadline.
  if (accepted.has(Loss::peak_memory)) return {};
  if (root.draft_bytes == 0 || statvfs(site.c_str(), &disk) != 0 || disk.f_blocks == 0) return {};
  const std::uint64_t free_bytes = disk.f_bavail * disk.f_frsize;
  if (free_bytes >= copy_bytes + root.draft_bytes ||
      (seals_in(site).empty() && stores_in(site).empty()))
    return {};
  return accepted.check(
      Loss::mounts,
      "it needs {} MiB to replace its largest output; {} at the destination keeps other ranks' "
      "files, and would have {} MiB free; make room, or choose another node",
      root.draft_bytes / mebibyte, site,
      (free_bytes - std::min(free_bytes, copy_bytes)) / mebibyte);
}

}  // namespace ferry::image::local
