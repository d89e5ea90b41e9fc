#include "image/local/mounted_directories.h"

#include <unistd.h>

#include "image/local/in_time.h"
#include "image/local/paths.h"

namespace ferry::image::local {

MountedDirectories::MountedDirectories(const Mounts& source, const Mounts& destination) {
  for (const Mount& mount : source) {
    if (mount.is_writable && (is_fuse(mount) || !network_mounts({mount}).empty()) &&
        is_on_local_disk(mount.point, destination))
      points_.push_back(mount.point);
  }
}

void MountedDirectories::take_trials(std::vector<std::string>& trials) {
  std::erase_if(trials, [&](const std::string& trial) {
    const std::string point = directory_of(trial);
    if (std::ranges::count(points_, point) == 0) return false;
    const Result<bool> is_seen = in_time([trial]() -> Result<bool> {
      if (access(trial.c_str(), F_OK) == 0) return true;
      return errno == ENOENT ? Result<bool>(false) : fail_errno("cannot look for {}", trial);
    });
    if (is_seen) (*is_seen ? served_ : bare_).insert(point);
    return true;
  });
}

}  // namespace ferry::image::local
