#include "image/local/closed_view.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/hang_watch.h"
#include "image/files/noted.h"
#include "image/files/notes.h"
#include "image/local/paths.h"
#include "image/local/root_links.h"
#include "image/local/walk.h"
#include "image/proc.h"

namespace ferry::image::local {
namespace {

// The node's state, and the rank's own mounts in memory.
constexpr auto always_open = std::to_array<std::string_view>(
    {"/proc", "/sys", "/dev", "/run", scratch_mount, notes_directory, guest_mount});

// This host's own file at that path, if the process sees that too and not a copy.
std::optional<Status> real_file_seen_by(int pid, const std::string& path) {
  const WorkingAt working(path);
  const std::optional<Status> real = status_at(AT_FDCWD, path);
  const std::optional<Status> seen = status_at(AT_FDCWD, seen_by(pid, path));
  return real && seen && real->id == seen->id ? real : std::nullopt;
}

class ViewCloser {
 public:
  ViewCloser(const ViewPlan& plan, const Scope& scope, const Disks& here)
      : mounts_(here.mounts),
        points_(dividing_points(here, plan.disks)),
        unshared_(unshared_points(here, plan.disks)),
        open_(staying_paths(scope, here.mounts)) {
    for (const auto* paths : {&plan.open, &plan.others_files}) {
      for (const std::string& path : *paths) {
        if (is_own_disk(path) && (paths == &plan.open || is_regular_file(path)))
          open_.insert(resolved(path, mounts_));
      }
    }
  }

  // An open path becomes a mount before the one around it is closed.
  std::vector<Bind> openings() const {
    std::vector<Bind> steps;
    for (const std::string& path : open_) {
      if (path != "/" && must_close(directory_of(path)) && is_own_disk(path) &&
          mount_at(path, mounts_)->point != path && status_at(AT_FDCWD, path))
        steps.push_back({path, path});
    }
    return steps;
  }

  // `seen` are the rank's mounts.
  std::vector<Bind> closings(const Mounts& seen) const {
    std::vector<Bind> steps;
    for (const Mount& mount : seen) {
      if (mount.is_writable && is_on_local_disk(mount.point, seen) && must_close(mount.point))
        steps.push_back({.to = mount.point});
    }
    return steps;
  }

  bool must_close(const std::string& path) const {
    return is_own_disk(path) && !is_within_any(path, always_open) && !is_within_any(path, open_);
  }

 private:
  bool is_own_disk(const std::string& path) const {
    std::string point = path;
    while (point != "/" && !points_.contains(point)) point = directory_of(point);
    return is_on_local_disk(path, mounts_) && std::ranges::binary_search(unshared_, point);
  }

  const Mounts& mounts_;
  std::set<std::string> points_;       // see dividing_points()
  std::vector<std::string> unshared_;  // sorted
  std::set<std::string> open_;
};

// Stays on the mount of `directory`.
Result<> add_users_new_files(const std::string& directory, const Mounts& mounts, Duration since,
                             std::set<std::string>& files) {
  FERRY_TRY(check_not_abandoned());
  const WorkingAt working(directory);
  for (const std::string path : list_directory(directory).value_or(FilePaths())) {
    if (std::ranges::count(mounts, path, &Mount::point) > 0 || is_own_name(last_name_of(path)))
      continue;
    const Status status = status_at(AT_FDCWD, path).value_or(Status());
    if (S_ISDIR(status.mode)) FERRY_TRY(add_users_new_files(path, mounts, since, files));
    if (S_ISREG(status.mode) && status.owner == geteuid() && status.times.modified >= since)
      files.insert(path);
  }
  return {};
}

// The highest directory above `path` that can be searched down to it, up to the rank's mount.
// If that mount has gone, the system's disk is not searched in its place.
std::string top_of_search(std::string path, const Mounts& seen) {
  const Mount* const mount = mount_at(path, seen);
  if (mount == nullptr || mount->point == "/") return directory_of(path);
  while (path != mount->point && (access(directory_of(path).c_str(), R_OK) == 0 || errno == ENOENT))
    path = directory_of(path);
  return path;
}

}  // namespace

Result<> ClosedView::close(int pid) const {
  const Disks here = FERRY_TRY(describe_disks());
  const ViewCloser closer(plan_, scope_, here);
  std::vector<Bind> steps = closer.openings();
  std::ranges::move(closer.closings(without_covered(FERRY_TRY(read_mounts(pid)))),
                    std::back_inserter(steps));
  return bind_for(pid, steps);
}

// The kernel puts a new mount beneath a store that is shown at the same path.
Result<> ClosedView::close_new_mounts(int pid) const {
  const Disks here = FERRY_TRY(describe_disks());
  Mounts seen = without_covered(FERRY_TRY(read_mounts(pid)));
  std::erase_if(seen, [&](const Mount& each) { return !std::ranges::count(here.mounts, each); });
  std::vector<Bind> steps = ViewCloser(plan_, scope_, here).closings(seen);
  std::erase_if(steps, [&](const Bind& step) { return !real_file_seen_by(pid, step.to); });
  return bind_for(pid, steps);
}

std::vector<Bind> ClosedView::others_files() const {
  std::vector<Bind> binds;
  binds.reserve(plan_.others_files.size());
  for (const std::string& path : plan_.others_files) binds.push_back({path, path});
  return binds;
}

// A static program leaves no notes, so it may have written any file that was open. A line in a
// node's log belongs on the node where it was written.
Result<std::set<std::string>> written_in_closed_view(int pid, const LeftHost& left,
                                                     const Scope& scope) {
  std::set<std::string> paths = noted_paths(pid, {written_mount_note_suffix});
  const Disks here = FERRY_TRY(describe_disks());
  const ViewCloser closer({left.disks, left.staying}, scope, here);
  const Mounts seen = without_covered(FERRY_TRY(read_mounts(pid)));
  // Only the first file on each mount has a note, and that may have been a draft.
  std::set<std::string> tops;
  for (const std::string& path : paths) {
    if (closer.must_close(path) && std::ranges::count(left.others_files, path) == 0)
      tops.insert(top_of_search(path, seen));
  }
  if (read_link(seen_by(pid, raw_lister_path))) {
    paths.insert(left.others_files.begin(), left.others_files.end());
    for (const Bind& open : closer.closings(seen)) tops.insert(open.to);
  }
  for (const std::string& top : tops) {
    if (real_file_seen_by(pid, top)) FERRY_TRY(add_users_new_files(top, seen, left.arrived, paths));
  }
  std::erase_if(paths, [&](const std::string& path) {
    const auto status = closer.must_close(path) ? real_file_seen_by(pid, path) : std::nullopt;
    return !status || is_within(path, "/var/log") || status->size == 0 ||
           status->times.modified < left.arrived;
  });
  return paths;
}

}  // namespace ferry::image::local
