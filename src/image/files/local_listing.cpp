#include "image/files/local_listing.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <deque>
#include <filesystem>
#include <functional>

#include "base/hang_watch.h"
#include "base/kernel_time.h"
#include "image/files/closed.h"
#include "image/files/leftover_keys.h"
#include "image/files/lock_gate.h"
#include "image/files/mounts.h"
#include "image/files/own_directories.h"
#include "image/files/sharers.h"
#include "image/files/stale_copy.h"
#include "image/files/unfinished_directories.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

namespace fs = std::filesystem;

// It bounds the freeze.
constexpr std::size_t listed_entries_max = 1'000'000;

// A part of a listing ends with the directory in which it reaches its size. That depends on the
// free memory, of which an entry and its copies take at most `entry_bytes`.
constexpr std::size_t part_entries_min = 2048;
constexpr std::size_t part_entries_max = 32768;
constexpr std::size_t entry_bytes = 1024;

std::string joined(const std::string& directory, const std::string& name) {
  return directory == "/" ? "/" + name : directory + "/" + name;
}

tl::unexpected<Error> refuse(const std::string& difference, std::string_view cure) {
  const Result<> refusal = AcceptedLosses().check(
      Loss::local_files, "{}, where it works on its node's own disk; {}", difference, cure);
  return tl::unexpected(refusal.error());
}

tl::unexpected<Error> refuse_different(const std::string& path) {
  return refuse("the destination has a different file at " + path, "copy the source's there");
}

tl::unexpected<Error> refuse_for_memory(const std::string& directory) {
  return refuse("ferry has too little memory left to compare the files in " + directory,
                "raise the job's limit, or use a shared file system");
}

bool is_home(const std::string& directory) {
  static const char* const home = std::getenv("HOME");
  return home != nullptr && directory == home;
}

// What each node has for itself: ferry's own files, and the settings in a home directory.
bool is_nodes_own(const std::string& directory, const std::string& name) {
  return name == "__pycache__" || name == "lost+found" || name == ".ferry" ||
         name.starts_with(".ferry-arriving-") || name.starts_with("ferry-rank-") ||
         (name.starts_with('.') && is_home(directory));
}

// Keeps the directory's time of access, if that is allowed. Ends once it has over `names_max`.
Result<std::vector<std::string>> read_directory(
    const std::string& path, std::size_t names_max,
    const std::function<bool(const std::string&)>& is_left_out) {
  const Fd directory = FERRY_TRY(open_file(path, O_RDONLY | O_DIRECTORY));
  keep_access_time(directory.get());
  std::vector<std::string> names;
  alignas(dirent64) std::array<char, 32768> buffer{};
  while (const ssize_t size = getdents64(directory.get(), buffer.data(), buffer.size())) {
    if (size < 0) return fail_errno("cannot read {}", path);
    for (ssize_t at = 0; at < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(&buffer.at(at));
      std::string name = entry->d_name;
      if (name != "." && name != ".." && !is_left_out(name)) names.push_back(std::move(name));
      if (names.size() > names_max) return names;
      at += entry->d_reclen;
    }
  }
  return names;
}

// `source` is where the host reaches the directory.
Result<std::vector<std::string>> names_in(const std::string& path, const std::string& source,
                                          std::size_t names_max = SIZE_MAX) {
  FERRY_TRY(check_not_abandoned());
  struct stat directory{};
  stat(source.c_str(), &directory);
  const auto is_strangers = [&](const fs::path& each) {
    struct stat status{};
    return (directory.st_mode & S_ISVTX) != 0 && look_at(each.c_str(), &status) == 0 &&
           status.st_uid != geteuid() &&
           (status.st_uid != directory.st_uid || is_common_directory(path));
  };
  Result<std::vector<std::string>> all =
      read_directory(source, names_max, [&](const std::string& name) {
        return is_nodes_own(path, name) || is_strangers(joined(source, name));
      });
  if (const int error = all ? 0 : all.error().error_number;
      !all && error != EACCES && !means_removed(error))
    return refuse(fmt::format("ferry cannot list {} ({})", path, std::strerror(error)),
                  "mend that");
  std::vector<std::string> names = std::move(all).value_or(std::vector<std::string>());
  std::ranges::sort(names);
  return names;
}

// A program that cannot be run is a difference too.
std::uint32_t type_of(const struct stat& status) {
  return status.st_mode & (S_ISREG(status.st_mode) ? S_IFMT | S_IXUSR : S_IFMT);
}

// What the user may not reach is as good as missing.
Result<LocalEntry> read_entry(const std::string& source, std::string name, struct stat& status) {
  const std::string path = joined(source, name);
  if (look_at(path.c_str(), &status) != 0) {
    if (errno == EACCES || means_removed(errno)) return LocalEntry{std::move(name)};
    return refuse(fmt::format("ferry cannot read {} ({})", name, std::strerror(errno)),
                  "mend that");
  }
  LocalEntry entry{std::move(name), type_of(status)};
  if (S_ISREG(status.st_mode)) entry.stamp = stamp_of(status);
  if (S_ISLNK(status.st_mode)) entry.link_target = read_link(path).value_or("");
  return entry;
}

bool is_mount_point(const std::string& path) {
  struct statx status{};
  statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &status);
  return (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

File directory_at(int pid, const std::string& path) {
  struct stat status{};
  look_at(seen_by(pid, path).c_str(), &status);
  const bool is_directory = S_ISDIR(status.st_mode);
  return {.path = path, .stamp = stamp_of(status), .device = is_directory ? status.st_dev : 0};
}

// Where a symbolic link in that directory leads, as far as the next link. Leaves the rest of the
// way in `target`. No file server is entered, since it may hang.
std::optional<LocalArea> next_area(int pid, const File& from, fs::path& target,
                                   const Mounts& mounts) {
  const auto is_local = [&](const File& each) {
    return each.device == from.device || is_on_local_disk(each.path, mounts);
  };
  LocalArea area{directory_at(pid, target.is_absolute() ? "/" : from.path)};
  for (const std::string name : std::exchange(target, {}).relative_path()) {
    const std::string& path = area.directory.path;
    if (!is_local(area.directory) && !is_at_or_below(from.path, path) && path != "/")
      return std::nullopt;
    if (name.empty() || name == ".") continue;
    if (!area.names.empty()) {
      target /= name;
    } else if (File next = directory_at(pid, name == ".." ? parent_of(path) : joined(path, name));
               next.device != 0) {
      area.directory = std::move(next);
    } else {
      area.names = {name};
    }
  }
  return is_local(area.directory) ? std::optional(std::move(area)) : std::nullopt;
}

// Each further link on the way, and its end. A directory counts with all in it only for a link in a
// tree.
std::vector<LocalArea> areas_behind(int pid, const LocalArea& origin, fs::path target,
                                    const Mounts& mounts) {
  std::vector<LocalArea> areas;
  File from = origin.directory;
  for (int links = 0; links < links_followed_max; ++links) {
    const std::optional<LocalArea> area = next_area(pid, from, target, mounts);
    if (!area) break;
    from = area->directory;
    const bool is_too_wide =
        !origin.names.empty() || is_common_directory(from.path) || is_home(from.path);
    if (!is_system_path(from.path, false) && !(area->names.empty() && is_too_wide))
      areas.push_back(*area);
    if (area->names.empty()) break;
    const Result<std::string> link = read_link(seen_by(pid, joined(from.path, area->names[0])));
    if (!link) break;
    target = *link / target;
  }
  return areas;
}

// Such as the launcher's log, unless the rank reads it. A file that is open for reading too, as a
// database is, does not count.
std::set<Inode> written_by_outsiders() {
  std::set<Inode> inodes;
  for (const int pid : list_proc(getpid(), "..").value_or(std::vector<int>())) {
    if (access(seen_by(pid, notes_directory).c_str(), F_OK) == 0) continue;
    for (const auto& [path, link] : open_for_writing(pid)) {
      struct statx found{};
      struct stat opened{};
      if (path.starts_with('/') && lstat(link.c_str(), &opened) == 0 &&
          (opened.st_mode & S_IRUSR) == 0 &&
          statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &found) == 0)
        inodes.insert({makedev(found.stx_dev_major, found.stx_dev_minor), found.stx_ino});
    }
  }
  return inodes;
}

class Comparison {
 public:
  Comparison(const LocalListing& listing, const FileList& list,
             const std::set<std::string>& ignored)
      : listing_(listing), list_(list), ignored_(ignored) {
    for (const LeftCopy& copy : list.left_copies) left_.emplace(copy.path, &copy);
  }

  Result<std::vector<std::string>> run() && {
    for (const ListedDirectory& directory : listing_.directories) {
      const File id{.path = directory.path, .stamp = {directory.inode}, .device = directory.device};
      if (is_seen_here(id, list_)) continue;
      for (const LocalEntry& entry : directory.entries) FERRY_TRY(compare(directory.path, entry));
      if (directory.is_whole) FERRY_TRY(check_other_names(directory));
    }
    return std::move(uncompared_);
  }

 private:
  // The process's listings leave stale copies out, but they would keep it from removing their
  // directory.
  Result<> check_other_names(const ListedDirectory& directory) {
    for (const std::string& name : FERRY_TRY(names_in(directory.path, directory.path))) {
      if (is_stale_name(name) &&
          (is_mount_point(directory.path) || access(parent_of(directory.path).c_str(), W_OK) != 0))
        continue;
      if (!std::ranges::binary_search(directory.entries, name, {}, &LocalEntry::name))
        FERRY_TRY(compare(directory.path, {name}));
    }
    return {};
  }

  Result<> compare(const std::string& directory, const LocalEntry& theirs) {
    const std::string path = joined(directory, theirs.name);
    if (is_exempt(path)) return {};
    struct stat status{};
    LocalEntry ours = FERRY_TRY(read_entry(directory, theirs.name, status));
    // The destination may have a symbolic link where the source has the file itself.
    if (S_ISLNK(ours.type) && theirs.type != 0 && !S_ISLNK(theirs.type) &&
        stat(path.c_str(), &status) == 0)
      ours = {ours.name, type_of(status), stamp_of(status)};
    if (theirs.type == 0) {
      if (ours.type == 0 || is_removed_by_arrival(path, status) || has_exempt_key(path, status) ||
          remove_if_unfinished(path, status) || is_outsiders(status))
        return {};
      return refuse("only the destination has " + path, "remove it there");
    }
    if (ours.type == 0) return refuse("the destination lacks " + path, "copy it there");
    if (ours.type != theirs.type || ours.link_target != theirs.link_target)
      return refuse_different(path);
    return S_ISREG(ours.type) ? compare_contents(path, theirs, ours) : Result<>();
  }

  Result<> compare_contents(const std::string& path, const LocalEntry& theirs,
                            const LocalEntry& ours) {
    if (ours.stamp.size != theirs.stamp.size) return refuse_different(path);
    if (theirs.digest && file_digest(path) != *theirs.digest) return refuse_different(path);
    if (!theirs.digest && ours.stamp.size > 0) uncompared_.push_back(path);
    return {};
  }

  bool is_exempt(const std::string& path) const {
    return std::ranges::binary_search(listing_.exempt, note_hash(path)) || ignored_.contains(path);
  }

  bool has_exempt_key(const std::string& path, const struct stat& status) const {
    if (S_ISDIR(status.st_mode)) return is_exempt(key_of_directory(path, birth_of(path)));
    const Stamp stamp = stamp_of(status);
    if (is_exempt(key_of_copy(path, stamp))) return true;
    return S_ISREG(status.st_mode) && is_exempt(key_of_original(path, stamp.size)) &&
           (stamp.size == 0 ||
            is_exempt(key_of_original(path, stamp.size, file_digest(path).value_or(0))));
  }

  bool is_removed_by_arrival(const std::string& path, const struct stat& status) const {
    const auto [first, last] = left_.equal_range(path);
    return std::any_of(first, last, [&](const auto& each) {
      return each.second->written && each.second->stamp == stamp_of(status);
    });
  }

  bool is_outsiders(const struct stat& status) {
    if (!outsiders_) outsiders_ = written_by_outsiders();
    return outsiders_->contains(inode_of(status));
  }

  const LocalListing& listing_;
  const FileList& list_;
  const std::set<std::string>& ignored_;
  std::multimap<std::string_view, const LeftCopy*> left_;
  std::optional<std::set<Inode>> outsiders_;
  std::vector<std::string> uncompared_;
};

// Breadth first, so that a short listing has what is nearest to the process's work.
class AreaWalk {
 public:
  AreaWalk(int pid, const std::vector<LocalArea>& areas, Mounts mounts)
      : pid_(pid), pending_(areas.begin(), areas.end()), mounts_(std::move(mounts)) {}

  // Begins no further directory once it has `entries_max`, nor one that has over `names_max`.
  Result<LocalListing> next_part(std::size_t entries_max, std::size_t names_max) {
    LocalListing part;
    for (std::size_t count = 0; !pending_.empty() && count < entries_max; pending_.pop_front()) {
      const auto& [directory, names] = pending_.front();
      if (names.empty() && walked_.contains(directory.path)) continue;
      ListedDirectory found{directory.path, directory.device, directory.stamp.inode,
                            names.empty() || names.front().empty()};
      std::vector<std::string> wanted =
          found.is_whole ? FERRY_TRY(names_in(found.path, seen_by(pid_, found.path), names_max))
                         : names;
      if (wanted.size() > names_max) break;
      if (names.empty()) walked_.insert(directory.path);
      for (std::string& name : wanted) FERRY_TRY(add_entry(std::move(name), found));
      count += found.entries.size();
      part.directories.push_back(std::move(found));
    }
    part.is_complete = pending_.empty();
    return part;
  }

  const std::string& next_directory() const { return pending_.front().directory.path; }

 private:
  Result<> add_entry(std::string name, ListedDirectory& found) {
    if (is_stale_name(name)) return {};
    const LocalArea& area = pending_.front();
    const std::string path = joined(found.path, name);
    struct stat status{};
    const LocalEntry& entry = found.entries.emplace_back(
        FERRY_TRY(read_entry(seen_by(pid_, found.path), std::move(name), status)));
    if (area.names.empty() && S_ISDIR(entry.type) && status.st_dev == found.device &&
        !is_mount_point(seen_by(pid_, path)))
      pending_.push_back({{.path = path, .stamp = stamp_of(status), .device = status.st_dev}});
    if (S_ISLNK(entry.type) && followed_.insert(path).second) {
      std::ranges::move(areas_behind(pid_, area, entry.link_target, mounts_),
                        std::back_inserter(pending_));
    }
    return {};
  }

  int pid_;
  std::deque<LocalArea> pending_;
  Mounts mounts_;
  std::set<std::string> walked_;
  std::set<std::string> followed_;
};

}  // namespace

Result<LocalListing> walk_areas(int pid, const std::vector<LocalArea>& areas,
                                std::size_t entries_max) {
  if (areas.empty()) return LocalListing();
  return AreaWalk(pid, areas, FERRY_TRY(read_mounts(pid))).next_part(entries_max, entries_max);
}

Result<> walk_in_parts(const Process::State& process, const LocalView& view,
                       const std::vector<std::uint32_t>& indexes,
                       const std::function<Result<>(LocalListing&)>& visit) {
  std::vector<LocalArea> areas;
  for (const std::uint32_t index : indexes) {
    if (index >= view.areas.size()) return fail("the destination names an area that is not listed");
    areas.push_back(view.areas[index]);
  }
  if (areas.empty()) return {};
  AreaWalk walk(process.kept->pid(), areas, FERRY_TRY(read_mounts(process.kept->pid())));
  for (std::size_t count = 0; count < listed_entries_max;) {
    const std::size_t fitting = process.share_of_free_memory() / entry_bytes;
    // The walk and the cache of digests grow with each part.
    if (count > 0 && fitting < part_entries_min) return refuse_for_memory(walk.next_directory());
    const std::size_t names_max = std::clamp(fitting, part_entries_min, listed_entries_max);
    LocalListing part = FERRY_TRY(walk.next_part(std::min(names_max, part_entries_max), names_max));
    if (part.directories.empty() && !part.is_complete) {
      if (names_max == listed_entries_max) break;
      return refuse_for_memory(walk.next_directory());
    }
    for (const ListedDirectory& directory : part.directories) count += directory.entries.size();
    FERRY_TRY(visit(part));
    if (part.is_complete) return {};
  }
  return refuse(fmt::format("{} and its other directories have over {} files, which ferry cannot "
                            "compare",
                            areas.front().directory.path, listed_entries_max),
                "use a shared file system");
}

Result<> settle_listing(int pid, LocalListing& listing, bool frozen) {
  if (listing.directories.empty()) return {};
  const std::set<Inode> outsiders = written_by_outsiders();
  std::set<std::uint64_t> exempt(listing.exempt.begin(), listing.exempt.end());
  std::uint64_t bytes_left = digested_bytes_max;
  for (ListedDirectory& directory : listing.directories) {
    FERRY_TRY(check_not_abandoned());
    const std::string source = seen_by(pid, directory.path);
    std::vector<LocalEntry> kept;
    for (struct stat status{}; LocalEntry & entry : directory.entries) {
      const std::string path = joined(directory.path, entry.name);
      if (exempt.contains(note_hash(path))) continue;
      const LocalEntry now = FERRY_TRY(read_entry(source, entry.name, status));
      const bool is_outsiders = S_ISREG(now.type) && outsiders.contains(inode_of(status));
      const bool has_changed = now.type != entry.type || now.stamp != entry.stamp;
      // A running process may have made the change itself.
      if ((has_changed && !is_outsiders && !frozen) ||
          ((has_changed || is_outsiders) && directory.is_whole && !may_have_read(pid, path))) {
        exempt.insert(note_hash(path));
        continue;
      }
      entry = now;
      if (S_ISREG(entry.type) && entry.stamp.size > 0 && entry.stamp.size <= bytes_left) {
        bytes_left -= entry.stamp.size;
        if (const auto digest = file_digest(joined(source, entry.name))) entry.digest = *digest;
      }
      kept.push_back(std::move(entry));
    }
    directory.entries = std::move(kept);
  }
  listing.exempt.assign(exempt.begin(), exempt.end());
  return {};
}

Result<> send_listing(Stream& stream, const Process::State& process, const LocalView& view,
                      const std::vector<std::uint32_t>& indexes) {
  const int pid = process.kept->pid();
  return walk_in_parts(process, view, indexes, [&](LocalListing& part) -> Result<> {
    part.exempt = view.listing.exempt;
    FERRY_TRY(settle_listing(pid, part, true));
    FERRY_TRY(send_message(stream, part));
    for (const auto& [path, digest] :
         FERRY_TRY(receive_message<std::vector<UncomparedFile>>(stream))) {
      FERRY_TRY(check_not_abandoned());
      if (file_digest(seen_by(pid, path)).value_or(0) != digest) return refuse_different(path);
    }
    return {};
  });
}

Result<std::vector<std::string>> compare_listing(const LocalListing& listing, const FileList& list,
                                                 const std::set<std::string>& ignored) {
  return Comparison(listing, list, ignored).run();
}

int look_at(const char* path, struct stat* status) {
  struct statx found{};
  const int flags = AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC;
  if (statx(AT_FDCWD, path, flags, STATX_BASIC_STATS, &found) != 0) return -1;
  status->st_dev = makedev(found.stx_dev_major, found.stx_dev_minor);
  status->st_ino = found.stx_ino;
  status->st_mode = found.stx_mode;
  status->st_uid = found.stx_uid;
  status->st_size = static_cast<off_t>(found.stx_size);
  status->st_mtim = {found.stx_mtime.tv_sec, found.stx_mtime.tv_nsec};
  return 0;
}

Duration time_of_change(const std::string& path) {
  struct statx status{};
  statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, STATX_CTIME, &status);
  return to_duration(timespec{status.stx_ctime.tv_sec, status.stx_ctime.tv_nsec});
}

}  // namespace ferry::image
