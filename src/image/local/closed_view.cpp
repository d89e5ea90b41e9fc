#include "image/local/closed_view.h"

#include <fcntl.h>

#include "image/files/notes.h"
#include "image/local/paths.h"
#include "image/local/root_links.h"

namespace ferry::image::local {
namespace {

// The node's state, and the rank's own mounts in memory.
constexpr auto always_open = std::to_array<std::string_view>(
    {"/proc", "/sys", "/dev", "/run", scratch_mount, notes_directory, guest_mount});

class ViewCloser {
 public:
  ViewCloser(const ViewPlan& plan, const Scope& scope, const Disks& here)
      : mounts_(here.mounts),
        points_(dividing_points(here, plan.disks)),
        unshared_(unshared_points(here, plan.disks)),
        open_(staying_paths(scope, here.mounts)) {
    for (const std::string& path : plan.open) {
      if (is_own_disk(path)) open_.insert(resolved(path, mounts_));
    }
  }

  // `seen` are the rank's mounts. An open path becomes a mount before the one around it is closed.
  std::vector<Bind> steps(const Mounts& seen) const {
    std::vector<Bind> steps;
    for (const std::string& path : open_) {
      if (path != "/" && must_close(directory_of(path)) && is_own_disk(path) &&
          mount_at(path, mounts_)->point != path && status_at(AT_FDCWD, path))
        steps.push_back({path, path});
    }
    for (const Mount& mount : seen) {
      if (mount.is_writable && is_on_local_disk(mount.point, seen) && must_close(mount.point))
        steps.push_back({.to = mount.point});
    }
    return steps;
  }

 private:
  bool is_own_disk(const std::string& path) const {
    std::string point = path;
    while (point != "/" && !points_.contains(point)) point = directory_of(point);
    return is_on_local_disk(path, mounts_) && std::ranges::binary_search(unshared_, point);
  }

  bool must_close(const std::string& path) const {
    return is_own_disk(path) && !is_within_any(path, always_open) && !is_within_any(path, open_);
  }

  const Mounts& mounts_;
  std::set<std::string> points_;       // see dividing_points()
  std::vector<std::string> unshared_;  // sorted
  std::set<std::string> open_;
};

}  // namespace

Result<> close_view(int pid, const ViewPlan& plan, const Scope& scope) {
  const Disks here = FERRY_TRY(describe_disks());
  const Mounts seen = without_covered(FERRY_TRY(read_mounts(pid)));
  return bind_for(pid, ViewCloser(plan, scope, here).steps(seen));
}

}  // namespace ferry::image::local
