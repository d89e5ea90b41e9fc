#include "image/local/mounted_directories.h"

#include <fcntl.h>
#include <unistd.h>

#include "image/local/in_time.h"
#include "image/local/paths.h"
#include "image/local/store_sites.h"

namespace ferry::image::local {

Result<std::string> make_trial_store(const std::string& directory) {
  constexpr std::size_t directories_max = 4096;
  const Mounts mounts = FERRY_TRY(describe_disks()).mounts;
  std::vector<std::string> found{directory};
  for (std::size_t next = 0; next < std::min(found.size(), directories_max); ++next) {
    const std::string path = found[next];
    std::string trial = trial_store_in(path);
    if (mkdir(trial.c_str(), S_IRWXU) == 0) return trial;
    if (!is_on_local_disk(path, mounts)) break;
    const Fd opened(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
    for (const Name& name : list_names(opened.get()).value_or(std::vector<Name>())) {
      const std::string below = joined(path, name.text);
      if (name.may_be_directory && mount_at(below, mounts)->point != below &&
          S_ISDIR(status_at(opened.get(), name.text).value_or(Status()).mode))
        found.push_back(below);
    }
  }
  return fail("the user may write nowhere in {}", directory);
}

MountedDirectories::MountedDirectories(const Mounts& source, const Mounts& destination)
    : source_(source) {
  for (const Mount& mount : source) {
    if (mount.is_writable && (is_fuse(mount) || !network_mounts({mount}).empty()) &&
        is_on_local_disk(mount.point, destination))
      points_.push_back(mount.point);
  }
}

void MountedDirectories::take_trials(std::vector<std::string>& trials) {
  std::erase_if(trials, [&](const std::string& trial) {
    const Mount* const mount = mount_at(trial, source_);
    const std::string point = mount != nullptr ? mount->point : "";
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
