#include "image/home/free_room.h"

#include <fcntl.h>
#include <sys/quota.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/fd.h"

namespace ferry::image::home {
namespace {

// A soft limit becomes a hard one after its time of grace.
std::uint64_t bytes_left_of_quota(int directory, unsigned kind, unsigned id) {
  dqblk quota{};
  if (syscall(SYS_quotactl_fd, directory, QCMD(unsigned{Q_GETQUOTA}, kind), id, &quota) != 0)
    return UINT64_MAX;
  const std::uint64_t limit_bytes =
      (quota.dqb_bsoftlimit != 0 ? quota.dqb_bsoftlimit : quota.dqb_bhardlimit) * kibibyte;
  return limit_bytes == 0 ? UINT64_MAX : limit_bytes - std::min(limit_bytes, quota.dqb_curspace);
}

}  // namespace

// statvfs() shows the quota of a project.
std::uint64_t free_bytes_in(int directory) {
  struct statvfs disk{};
  if (fstatvfs(directory, &disk) != 0) return 0;
  return std::min({disk.f_bavail * disk.f_frsize,
                   bytes_left_of_quota(directory, USRQUOTA, geteuid()),
                   bytes_left_of_quota(directory, GRPQUOTA, getegid())});
}

// No call tells that for every kind of quota, so a file without a name reserves the room, part by
// part.
std::optional<std::uint64_t> room_under_quota(int directory, std::uint64_t wanted_bytes) {
  const Fd trial(openat(directory, ".", O_TMPFILE | O_WRONLY | O_CLOEXEC, S_IRUSR | S_IWUSR));
  const auto part_bytes =
      static_cast<off_t>(std::max<std::uint64_t>(wanted_bytes / 64, 64 * kibibyte));
  for (off_t held = 0; std::cmp_less(held, wanted_bytes); held += part_bytes) {
    if (fallocate(trial.get(), FALLOC_FL_KEEP_SIZE, held, part_bytes) != 0)
      return errno == EDQUOT ? std::optional<std::uint64_t>(held) : std::nullopt;
  }
  return std::nullopt;
}

}  // namespace ferry::image::home
