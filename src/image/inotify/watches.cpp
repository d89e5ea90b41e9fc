#include "image/inotify/watches.h"

#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <algorithm>
#include <deque>
#include <filesystem>
#include <map>

#include "image/descriptors/of_kind.h"
#include "image/files/noted.h"
#include "image/files/notes.h"
#include "image/proc.h"
#include "image/watch_note.h"

namespace ferry::image {
namespace {

constexpr std::uint32_t no_events = IN_UNMOUNT;  // which every watch has
constexpr std::uint32_t reading_events = IN_OPEN | IN_ACCESS | IN_CLOSE_NOWRITE;
constexpr unsigned long set_next_number = _IOW('I', 0, std::int32_t);
constexpr std::size_t searched_names_max = 20'000;

Result<Fd> make_inotify() {
  Fd events(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  if (!events) return fail_errno("cannot use inotify (see fs.inotify.max_user_instances)");
  return events;
}

int add_watch(int events, int pid, const std::string& path, std::uint32_t mask) {
  return inotify_add_watch(events, seen_by(pid, path).c_str(), mask | no_events | IN_DONT_FOLLOW);
}

Result<> set_mask(int events, int pid, const FileWatch& watch, std::uint32_t mask) {
  const int number = add_watch(events, pid, watch.path, mask);
  if (number < 0) return fail_errno("cannot watch {} with inotify, as it does", watch.path);
  if (number == watch.number) return {};
  return fail_transient("{}, which it watches with inotify, has changed during the move",
                        watch.path);
}

class PathFinder {
 public:
  PathFinder(int pid, FileWatches& watches, Fd probe) : pid_(pid), probe_(std::move(probe)) {
    for (FileWatch& watch : watches) missing_.emplace(watch.inode, &watch);
  }

  // A file may have been renamed since its note, and a raw system call leaves none. So a search
  // follows, which begins where the process works.
  Result<bool> run(const std::set<std::string>& likely) {
    for (const std::string& path : likely) try_path(path);
    std::set<std::string> tops{FERRY_TRY(read_link(proc_path(pid_, "cwd"))), scratch_mount};
    for (const std::string& path : noted_paths(pid_, {watch_note_suffix})) {
      try_path(path);
      tops.insert(std::filesystem::path(path).parent_path());
    }
    for (const std::string& top : tops) try_path(top);
    if (missing_.empty()) return false;
    search({tops.begin(), tops.end()});
    if (missing_.empty()) return true;
    return fail_transient("it watches a file with inotify whose name ferry cannot find (inode {})",
                          missing_.begin()->first);
  }

 private:
  void search(std::deque<std::filesystem::path> directories) {
    for (std::size_t names = 0; !directories.empty(); directories.pop_front()) {
      std::error_code error;
      if (missing_.empty()) return;
      for (std::filesystem::directory_iterator
               entry(seen_by(pid_, directories.front().native()), error),
           end;
           entry != end; entry.increment(error)) {
        if (++names > searched_names_max) return;
        const std::filesystem::path path = directories.front() / entry->path().filename();
        if (try_path(path)) directories.push_back(path);
      }
    }
  }

  // Returns whether it is a directory. On btrfs and overlayfs, stat shows another device than a
  // watch does.
  bool try_path(const std::string& path) {
    struct stat status{};
    if (missing_.empty() || lstat(seen_by(pid_, path).c_str(), &status) != 0) return false;
    if (missing_.contains(status.st_ino)) {
      const int number = add_watch(probe_.get(), pid_, path, 0);
      for (const FileWatch& seen : parse_watches(read_own_fdinfo(probe_.get()).value_or(""))) {
        const auto [first, end] = missing_.equal_range(seen.inode);
        const auto match = std::find_if(
            first, end, [&](const auto& each) { return each.second->device == seen.device; });
        if (match != end) missing_.extract(match).mapped()->path = path;
      }
      inotify_rm_watch(probe_.get(), number);
    }
    return S_ISDIR(status.st_mode);
  }

  int pid_;
  Fd probe_;
  std::multimap<std::uint64_t, FileWatch*> missing_;  // by their inodes
};

}  // namespace

// "inotify wd:2 ino:510001 sdev:fe00000 mask:108 ignored_mask:0 ..."
FileWatches parse_watches(std::string_view fdinfo) {
  FileWatches watches;
  for (const std::string_view line : lines_of(fdinfo)) {
    if (!line.starts_with("inotify wd:")) continue;
    const auto words = words_of(line);
    const auto field = [&](std::size_t index) {
      return leading_number(words.at(index).substr(words.at(index).find(':') + 1), 16);
    };
    watches.push_back({static_cast<std::int32_t>(field(1)), static_cast<std::uint32_t>(field(4)),
                       field(3), field(2)});
  }
  std::ranges::sort(watches, {}, &FileWatch::number);
  return watches;
}

Result<bool> find_watched_paths(int pid, const std::set<std::string>& likely,
                                FileWatches& watches) {
  if (watches.empty()) return false;
  return PathFinder(pid, watches, FERRY_TRY(make_inotify())).run(likely);
}

Result<Fd> watch_for_changes(int pid, const FileWatches& watches) {
  Fd events = FERRY_TRY(make_inotify());
  for (const FileWatch& watch : watches) {
    if (ioctl(events.get(), set_next_number, watch.number) != 0)
      return fail_errno("cannot number its inotify watches");
    FERRY_TRY(set_mask(events.get(), pid, watch, watch.mask & ~reading_events));
  }
  return events;
}

// To replace a mask clears it for a moment, in which an event would be lost.
Result<> watch_for_all(int events, int pid, const FileWatches& watches) {
  for (const FileWatch& watch : watches) {
    if ((watch.mask & reading_events) != 0)
      FERRY_TRY(set_mask(events, pid, watch, watch.mask | IN_MASK_ADD));
  }
  return {};
}

}  // namespace ferry::image
