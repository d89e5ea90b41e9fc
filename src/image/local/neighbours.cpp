#include "image/local/neighbours.h"

#include <fcntl.h>
#include <sys/statvfs.h>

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

using FileTest = std::function<bool(const std::string&, const Status&)>;

bool has_any(const FileTest& test, const std::string& path, const Mounts& mounts) {
  const WorkingAt working(path);
  const Status status = status_at(AT_FDCWD, path).value_or(Status());
  const auto has_one = [&](const auto& entry) { return has_any(test, entry, mounts); };
  return test(path, status) ||
         (S_ISDIR(status.mode) && std::ranges::any_of(entries_on_disk(path, mounts), has_one));
}

bool is_in_use_since(const std::string& path, Duration since, const Mounts& mounts) {
  const auto shows_use = [=](auto&, const Status& status) {
    return S_ISSOCK(status.mode) || status.times.changed >= since;
  };
  return has_any(shows_use, path, mounts);
}

Version version_as_neighbour(const std::string& path) {
  return version_of(path + "//", S_IFDIR, {}, 0);  // no name ends so
}

// A new hard link elsewhere counts, since the return must find the file that it leads to.
bool is_touched(const std::string& directory, const std::vector<std::string>& changed,
                const FileStates& now) {
  std::set<std::uint64_t> inodes;
  for (const std::string& path : changed) {
    if (is_within(path, directory)) return true;
    if (now.contains(path)) inodes.insert(now.at(path).inode);
  }
  return std::ranges::any_of(now, [&](const auto& file) {
    return inodes.contains(file.second.inode) && is_within(file.first, directory);
  });
}

}  // namespace

bool has_changed_in(const std::string& directory, const SystemChanges::Report& report) {
  return overlaps_any(directory, report.changed);
}

Result<std::uint64_t> room_beside(const std::string& directory) {
  struct statvfs disk{};
  if (!S_ISDIR(status_at(AT_FDCWD, directory).value_or(Status()).mode) ||
      statvfs(directory_of(directory).c_str(), &disk) != 0)
    return fail("{} is no directory", directory);
  return disk.f_blocks == 0 ? UINT64_MAX : disk.f_bavail * disk.f_frsize;
}

// The job's own files need room too. A database has a socket, or a file that is being written.
std::set<std::string> staying_part_of(const std::string& directory, std::uint64_t room_bytes,
                                      Duration job_started, const Mounts& mounts) {
  constexpr std::uint64_t small_bytes_max = 64 * mebibyte;
  constexpr std::size_t small_files_max = 10'000;
  std::uint64_t bytes = 0;
  std::size_t files = 0;
  bool is_written = false;
  std::set<std::string> sockets;
  const auto makes_it_stay = [&](const std::string& path, const Status& status) {
    bytes += status.allocated_bytes;
    if (S_ISSOCK(status.mode)) sockets.insert(path);
    is_written = is_written ||
                 (S_ISREG(status.mode) && status.times.changed >= job_started && has_writer(path));
    return bytes > room_bytes / 2 || (++files > small_files_max && !sockets.empty()) ||
           (bytes > small_bytes_max && (is_written || !sockets.empty()));
  };
  return has_any(makes_it_stay, directory, mounts) ? std::set{directory} : sockets;
}

std::optional<std::string> find_opened_in(const std::vector<std::string>& services, int pid,
                                          Duration until) {
  if (services.empty()) return std::nullopt;
  for (const auto& note : list_notes(pid).value_or(FilePaths())) {
    if (note.extension().native() != opened_mount_note_suffix) continue;
    std::string path = link_target_at(AT_FDCWD, note);
    if (is_within_any(path, services) &&
        status_at(AT_FDCWD, note).value_or(Status()).times.modified < until)
      return path;
  }
  return std::nullopt;
}

Ledger ledger_of_neighbours(const std::string& root, const std::vector<std::string>& neighbours) {
  std::vector<Ledger::Line> lines;
  for (const std::string& path : neighbours) {
    if (is_within(path, root)) lines.push_back({version_as_neighbour(relative_to(path, root)), 2});
  }
  return Ledger(std::move(lines));
}

std::vector<std::string> drop_untouched_neighbours(const Ledger& ledger, Comparison& found) {
  std::vector<std::string> dropped;
  for (const auto& [path, state] : found.origin) {
    if (S_ISDIR(state.mode) && ledger.is_removed(version_as_neighbour(path)) &&
        !is_touched(path, found.changed_paths(), found.now))
      dropped.push_back(path);
  }
  for (const std::string& path : dropped) {
    erase_tree(found.origin, path);
    erase_tree(found.now, path);
    erase_tree(found.details, path);
  }
  return dropped;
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
