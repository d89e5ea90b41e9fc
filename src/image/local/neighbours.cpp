#include "image/local/neighbours.h"

#include <fcntl.h>

#include "base/hang_watch.h"
#include "image/files/neighbour_note.h"
#include "image/files/noted.h"
#include "image/local/paths.h"
#include "image/local/walk.h"

namespace ferry::image::local {
namespace {

bool overlaps_any(const std::string& directory, const auto& paths) {
  return std::ranges::any_of(paths, [&](const std::string& path) {
    return is_within(path, directory) || is_within(directory, path);
  });
}

// Without mount points and ferry's own.
std::vector<std::string> entries_on_disk(const std::string& directory, const Mounts& mounts) {
  const Fd opened(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  std::vector<std::string> paths;
  for (const Name& name : list_names(opened.get()).value_or(std::vector<Name>())) {
    std::string path = joined(directory, name.text);
    if (!is_own_name(name.text) && std::ranges::count(mounts, path, &Mount::point) == 0)
      paths.push_back(std::move(path));
  }
  return paths;
}

bool is_in_use_since(const std::string& path, Duration since, const Mounts& mounts) {
  const WorkingAt working(path);
  const Status status = status_at(AT_FDCWD, path).value_or(Status());
  const auto is_in_use = [&](const auto& entry) { return is_in_use_since(entry, since, mounts); };
  return S_ISSOCK(status.mode) || status.times.changed >= since ||
         (S_ISDIR(status.mode) && std::ranges::any_of(entries_on_disk(path, mounts), is_in_use));
}

}  // namespace

bool has_changed_in(const std::string& directory, const SystemChanges::Report& report) {
  return overlaps_any(directory, report.changed);
}

std::vector<std::string> find_busy_neighbours(const Roots& roots, const Scope& scope,
                                              const Mounts& mounts, std::span<const int> pids,
                                              const SystemChanges::Report& report) {
  std::set<std::string> above;
  for (const std::string& top : roots.widened) {
    if (!report.watched.contains(mount_at(top, mounts)->point)) continue;
    for (std::string path : roots.work_directories) {
      while (path != top && is_within(path, top)) above.insert(path = directory_of(path));
    }
  }
  std::set<std::string> read;
  for (const int pid : pids) read.merge(noted_paths(pid, {neighbour_note_suffix}));
  std::vector<std::string> busy;
  for (const std::string& directory : above) {
    const WorkingAt working(directory);
    for (const std::string& path : entries_on_disk(directory, mounts)) {
      const Status status = status_at(AT_FDCWD, path).value_or(Status());
      const auto is_in_it = [&](const std::string& named) { return is_within(named, path); };
      if (S_ISDIR(status.mode) && status.times.born < scope.started &&
          !overlaps_any(path, roots.work_directories) && !overlaps_any(path, roots.staying) &&
          std::ranges::none_of(scope.known_paths, is_in_it) && !has_changed_in(path, report) &&
          is_in_use_since(path, read.contains(path) ? Duration::max() : scope.started, mounts))
        busy.push_back(path);
    }
  }
  return busy;
}

}  // namespace ferry::image::local
