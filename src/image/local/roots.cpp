#include "image/local/roots.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

#include "base/hang_watch.h"
#include "image/local/credentials.h"
#include "image/local/paths.h"
#include "image/local/walk.h"
#include "image/local/write_rights.h"

namespace ferry::image::local {
namespace {

constexpr std::array standard_roots{"/tmp", "/var/tmp", "/dev/shm"};

// The running system's state, and the sockets and tokens of login sessions.
constexpr std::array unsearched_directories{"/proc", "/sys", "/run"};

constexpr std::array system_directories{"/bin",   "/boot", "/dev", "/etc",  "/lib", "/lib32",
                                        "/lib64", "/nix",  "/opt", "/proc", "/run", "/sbin",
                                        "/snap",  "/sys",  "/usr", "/var"};

bool is_the_systems(std::string_view path) {
  return is_within_any(path, system_directories) && !is_within_any(path, standard_roots);
}

bool is_system_top(std::string_view path) {
  return path == "/" || std::ranges::count(system_directories, path) > 0;
}

// It is root's, but what is in it is not.
constexpr std::string_view homes_directory = "/home";

// Where an administrator may have given the user a single file. The others hold only programs.
constexpr std::array system_data_directories{"/etc", "/opt", "/usr/local", "/var"};
// Other programs fill the user's files in these at any time.
constexpr std::array spool_directories{"/var/mail", "/var/spool"};

bool may_hold_users_files(std::string_view directory) {
  return !is_the_systems(directory) || (is_within_any(directory, system_data_directories) &&
                                        !is_within_any(directory, spool_directories));
}

bool may(const std::string& path, int rights) {
  return faccessat(AT_FDCWD, path.c_str(), rights, AT_EACCESS) == 0;
}

// The mount points that show a part of it.
std::set<std::string> mounts_of_parts(const std::string& path, const Mounts& mounts) {
  std::set<std::string> points;
  const Place place = place_of(path, mounts);
  for (const Mount& mount : mounts) {
    if (mount.device == place.device && is_within(mount.root, place.path))
      points.insert(mount.point);
  }
  return points;
}

class RootFinder {
 public:
  RootFinder(const Scope& scope, const Disks& here, const Disks& other)
      : scope_(scope), mounts_(here.mounts), unshared_(unshared_points(here, other)) {
    for (const Mount& mount : here.mounts) points_.insert(mount.point);
    all_points_ = dividing_points(here, other);
  }

  Result<Roots> find(const std::vector<StoredRoot>& stored) {
    if (stored.empty() && !may_differ()) return Roots();
    resolve_paths();
    for (const StoredRoot& root : stored) {
      stored_.insert(root.record.root);
      for (const Alias& alias : root.record.aliases) stored_.insert(alias.path);
    }
    FERRY_TRY(find_all(stored));
    for (const std::string& path : found_) {
      if (!is_part_of_another(path) && !is_covered(path, stored)) roots_.paths.push_back(path);
    }
    find_aliases();
    if (is_root_user_) find_aliases_in_system();
    find_aliases_that_are_no_roots();
    return std::move(roots_);
  }

 private:
  bool may_differ() const {
    return std::ranges::any_of(unshared_, [&](const std::string& point) {
      return !scope_.declared.local.empty() || is_own_disk(point);
    });
  }

  void resolve_paths() {
    roots_.staying = staying_paths(scope_, mounts_);
    for (const std::string& path : scope_.declared.local) declared_.insert(resolved(path, mounts_));
    roots_.work_directories = declared_;
    if (!scope_.working_directory.empty())
      roots_.working_directory = resolved(scope_.working_directory, mounts_);
    for (const std::string& path : {scope_.working_directory, scope_.temporary_directory}) {
      if (!path.empty()) roots_.work_directories.insert(resolved(path, mounts_));
    }
    for (const std::string& path : scope_.other_directories)
      roots_.work_directories.insert(resolved(path, mounts_));
  }

  Result<> find_all(const std::vector<StoredRoot>& stored) {
    std::set<std::string> named = roots_.work_directories;
    for (const char* path : standard_roots) named.insert(resolved(path, mounts_));
    if (!scope_.home_directory.empty()) named.insert(resolved(scope_.home_directory, mounts_));
    for (const std::string& path : roots_.work_directories) {
      if (!is_root_user_ || declared_.contains(path)) continue;
      const std::string top = widened(path);
      if (named.insert(top).second && (is_the_systems(top) || !all_points_.contains(top)))
        roots_.widened.push_back(top);
    }
    for (const std::string& path : named) FERRY_TRY(start_at(path, true));
    for (const std::string& point : unshared_) {
      if (!is_within_any(point, unsearched_directories)) FERRY_TRY(start_at(point, false));
    }
    for (const StoredRoot& root : is_root_user_ ? std::vector<StoredRoot>() : stored) {
      bound_.insert(root.record.bound_directories.begin(), root.record.bound_directories.end());
      for (const std::string& path : root.record.bound_directories)
        FERRY_TRY(start_at(path, false));
    }
    return {};
  }

  // The highest directory above root's `path` that is root's own, as an ordinary user's root is.
  // In the system's directories, only a disk of its own is taken for the job's.
  std::string widened(const std::string& path) const {
    std::string top = path;
    if (!is_own_disk(path) || !is_unshared(path) || stays(path)) return path;
    while (!all_points_.contains(top) && !declared_.contains(top)) {
      const std::string above = directory_of(top);
      const WorkingAt working(above);
      const std::optional<Status> status = status_at(AT_FDCWD, above);
      if (is_system_top(above) || above == homes_directory || stays(above) || !status ||
          status->owner != 0)
        break;
      top = above;
    }
    return is_the_systems(top) && !points_.contains(top) ? path : top;
  }

  bool is_own_disk(const std::string& path) const {
    const Mount* const mount = mount_at(path, mounts_);
    if (mount == nullptr || !mount->is_writable) return false;
    return is_on_local_disk(path, mounts_) ||
           (is_within_any(path, declared_) && network_mounts({*mount}).empty());
  }

  bool is_unshared(std::string path) const {
    while (path != "/" && !all_points_.contains(path)) path = directory_of(path);
    return std::ranges::binary_search(unshared_, path);
  }

  // The nearest declaration counts.
  bool stays(std::string path) const {
    for (; path != "/" && !declared_.contains(path); path = directory_of(path)) {
      if (roots_.staying.contains(path)) return true;
    }
    return path == "/" && roots_.staying.contains(path);
  }

  // Root may make names anywhere, so its roots are those that have been named, and the mounts.
  Result<> start_at(const std::string& path, bool is_named) {
    if (!is_own_disk(path) || !is_unshared(path) || stays(path) || is_part_of_another(path) ||
        stored_.contains(path))
      return {};
    const WorkingAt working(path);
    const std::optional<Status> status = status_at(AT_FDCWD, path);
    if (!status) return check_is_absent(path);
    if (!S_ISDIR(status->mode)) return {};
    roots_.searched.push_back(path);
    if (is_root_user_ && !is_system_top(path) && (is_named || !is_the_systems(path))) {
      found_.insert(path);
      return {};
    }
    return is_root_user_ || (is_named && is_system_top(path)) ? Result<>() : search(path, *status);
  }

  Result<> search(const std::string& path, const Status& status) {
    FERRY_TRY(check_not_abandoned());
    const bool is_system = is_the_systems(path);
    if (path != "/" && may(path, R_OK | X_OK) &&
        (status.owner == geteuid() || could_write(path, status))) {
      found_.insert(path);
      return {};
    }
    const Fd directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
    const auto names = directory ? list_names(directory.get()) : std::nullopt;
    if (!names && has_vanished(errno)) return {};
    if (!names) return is_system ? look_at_known_names(path) : check_hides_nothing(path);
    const bool looks_at_files = may_hold_users_files(path);
    for (const Name& name : *names) {
      if ((name.may_be_directory || looks_at_files) && !is_own_name(name.text))
        FERRY_TRY(look_at(joined(path, name.text), is_system));
    }
    return {};
  }

  // The way to each of the job's directories leads on through one that cannot be listed.
  Result<> look_at_known_names(const std::string& directory) {
    std::set<std::string> entries;
    for (const auto* paths : {&std::as_const(roots_.work_directories), &scope_.known_paths}) {
      for (std::string path : *paths) {
        if (path == directory || !is_within(path, directory)) continue;
        while (directory_of(path) != directory) path = directory_of(path);
        entries.insert(path);
      }
    }
    for (const std::string& path : entries) FERRY_TRY(look_at(path, true));
    return {};
  }

  Result<> look_at(const std::string& path, bool is_system) {
    if (all_points_.contains(path) || roots_.staying.contains(path) || found_.contains(path) ||
        stored_.contains(path) || std::ranges::count(unsearched_directories, path) > 0)
      return {};
    const std::optional<Status> status = status_at(AT_FDCWD, path);
    if (!status) return is_system ? Result<>() : check_is_absent(path);
    if (S_ISDIR(status->mode)) return search(path, *status);
    if (S_ISLNK(status->mode) && (status->owner == 0 || status->owner == geteuid()))
      roots_.links.push_back(path);
    // A system's file that everybody may write, such as a daemon's log, was not given to the user.
    const bool is_everybodys =
        is_system && (status->mode & S_IWOTH) != 0 && status->owner != geteuid();
    if (S_ISREG(status->mode) && may_hold_users_files(path) && could_write(path, *status))
      (is_everybodys ? roots_.everybodys_files : roots_.writable_outside).push_back(path);
    return {};
  }

  // After a call on the path has failed.
  Result<> check_is_absent(const std::string& path) const {
    return has_vanished(errno) || errno == EACCES ? Result<>()
                                                  : refuse_unreadable(path, scope_.accepted);
  }

  Result<> check_hides_nothing(const std::string& path) {
    if (errno != EACCES) return check_is_absent(path);
    const auto is_below = [&](const std::string& other) { return is_within(other, path); };
    if (!may(path, X_OK)) return {};
    if (std::ranges::any_of(declared_, is_below)) return look_at_known_names(path);
    return scope_.accepted.check(
        Loss::local_files,
        "the user may enter {0} but not list it, so ferry cannot find the files in it; name the "
        "job's directory there with --local-dir, or give --same-everywhere {0} if the job "
        "writes nothing there",
        path);
  }

  // Whether the walk of a root above it gets there.
  bool is_part_of_another(std::string path) const {
    while (path != "/" && !points_.contains(path) && !roots_.staying.contains(path) &&
           !bound_.contains(path)) {
      path = directory_of(path);
      if (found_.contains(path) || stored_.contains(path)) return true;
    }
    return false;
  }

  void find_aliases() {
    const std::vector<std::string> all = std::exchange(roots_.paths, {});
    for (const std::string& path : all) {
      const Place place = place_of(path, mounts_);
      std::optional<Alias> alias;
      std::size_t shortest = place.path.size();
      for (const std::string& other : all) {
        const Place outer = place_of(other, mounts_);
        if (outer.device != place.device || !is_within(place.path, outer.path) ||
            outer.path.size() > shortest ||
            (outer.path.size() == shortest && (alias || other >= path)))
          continue;
        const std::string original = joined(other, relative_to(place.path, outer.path));
        // A private /tmp lies behind a closed directory of root's, where no walk finds it.
        if (place_of(original, mounts_) != place || stays(original) || !may(original, F_OK))
          continue;
        alias = {path, original};
        shortest = outer.path.size();
      }
      alias ? roots_.aliases.push_back(*alias) : roots_.paths.push_back(path);
    }
  }

  // A mount in the system's directories is no root of root's, but may show a part of one.
  void find_aliases_in_system() {
    for (const std::string& point : system_mount_points(mounts_)) {
      if (point == "/" || !is_unshared(point) || stays(point) || is_within_any(point, found_) ||
          is_within_any(point, stored_))
        continue;
      const std::optional<std::string> original = original_in_roots(point);
      if (!original || !S_ISDIR(status_at(AT_FDCWD, point).value_or(Status()).mode)) continue;
      found_.insert(point);
      roots_.aliases.push_back({point, *original});
    }
  }

  // Mounts of single files and read-only mounts can lie anywhere, even within a root. An alias
  // would hide the mounts below it.
  void find_aliases_that_are_no_roots() {
    for (const Mount& mount : mounts_) {
      const std::string& point = mount.point;
      if (!is_unshared(point) || stays(point) || is_within_any(point, stored_)) continue;
      const std::optional<std::string> original = original_in_roots(point);
      const auto is_here = [&](const std::string& other) { return is_within(other, point); };
      if (!original || original == point || std::ranges::count_if(all_points_, is_here) > 1)
        continue;
      const Status status = status_at(AT_FDCWD, point).value_or(Status());
      if ((S_ISREG(status.mode) || (S_ISDIR(status.mode) && !mount.is_writable)) &&
          (is_root_user_ || status.owner == geteuid()))
        roots_.aliases.push_back({point, *original, !mount.is_writable});
    }
  }

  std::optional<std::string> original_in_roots(const std::string& point) const {
    const Place place = place_of(point, mounts_);
    for (const std::string& root : roots_.paths) {
      const Place outer = place_of(root, mounts_);
      if (outer.device != place.device || !is_within(place.path, outer.path)) continue;
      std::string original = joined(root, relative_to(place.path, outer.path));
      if (place_of(original, mounts_) == place && !stays(original)) return original;
    }
    return std::nullopt;
  }

  const Scope& scope_;
  const Mounts& mounts_;
  std::vector<std::string> unshared_;  // sorted
  bool is_root_user_ = geteuid() == 0;
  std::set<std::string> points_;      // this host's
  std::set<std::string> all_points_;  // see dividing_points()
  std::set<std::string> declared_;
  std::set<std::string> stored_;
  std::set<std::string> bound_;
  std::set<std::string> found_;
  Roots roots_;
};

}  // namespace

Result<Roots> find_roots(const Scope& scope, const Disks& here, const Disks& other,
                         const std::vector<StoredRoot>& stored) {
  return RootFinder(scope, here, other).find(stored);
}

std::string resolved(const std::string& path, const Mounts& mounts) {
  std::error_code error;
  const std::string plain = std::filesystem::path(path).lexically_normal();
  std::string real = plain;
  if (is_on_local_disk(plain, mounts)) real = std::filesystem::weakly_canonical(plain, error);
  if (error) real = plain;
  if (real.size() > 1 && real.ends_with('/')) real.pop_back();
  return real;
}

std::set<std::string> all_paths_to(const std::string& path, const Mounts& mounts) {
  std::set<std::string> paths{path};
  const Place place = place_of(path, mounts);
  for (const Mount& mount : mounts) {
    if (mount.device != place.device || !is_within(place.path, mount.root)) continue;
    const std::string other = joined(mount.point, relative_to(place.path, mount.root));
    if (place_of(other, mounts) == place) paths.insert(other);
  }
  return paths;
}

bool is_covered(const std::string& path, const std::vector<StoredRoot>& stored) {
  std::string original = path;
  for (const StoredRoot& root : stored) original = original_of(original, root.record.aliases);
  const StoredRoot* const root = root_of(original, stored);
  return root != nullptr && std::ranges::none_of(root->shown_paths, [&](const auto& shown) {
           return is_within(original, shown.second);
         });
}

// A part of a declared directory may be mounted where the job works, as /mnt/tmp at /tmp. That part
// travels, since the declaration does not name it.
std::set<std::string> staying_paths(const Scope& scope, const Mounts& mounts) {
  const std::vector<std::string> secrets = credentials_of(scope);
  std::set<std::string> staying;
  for (const auto* paths : {&secrets, &scope.own_paths, &scope.declared.same_everywhere}) {
    for (const std::string& path : *paths) {
      if (!path.starts_with('/')) continue;
      const std::string real = resolved(path, mounts);
      staying.merge(all_paths_to(real, mounts));
      if (paths == &secrets) staying.merge(mounts_of_parts(real, mounts));
    }
  }
  return staying;
}

std::vector<std::string> credential_directories(const Scope& scope, const Mounts& mounts) {
  std::vector<std::string> directories;
  for (const std::string& path : credentials_of(scope)) {
    if (is_on_local_disk(path, mounts) &&
        S_ISDIR(status_at(AT_FDCWD, path).value_or(Status()).mode))
      directories.push_back(resolved(path, mounts));
  }
  return directories;
}

std::vector<std::string> writable_local_points(const Mounts& mounts) {
  std::vector<std::string> points;
  for (const Mount& mount : mounts) {
    if (mount.is_writable && !is_within_any(mount.point, std::array{"/proc", "/sys"}) &&
        (is_on_local_disk(mount.point, mounts) || mount.type == "devtmpfs"))
      points.push_back(mount.point);
  }
  return points;
}

std::vector<std::string> system_mount_points(const Mounts& mounts) {
  std::vector<std::string> points = writable_local_points(mounts);
  std::erase_if(points, [](const auto& point) { return point != "/" && !is_the_systems(point); });
  return points;
}

bool hides_stores(const std::string& path, const Mounts& mounts) {
  const Mount* const mount = mount_at(path, mounts);
  return mount != nullptr &&
         (mount->type == "tmpfs" || mount->type == "ramfs" || mount->type == "rootfs");
}

Result<> refuse_changed_outside(const std::string& path, const AcceptedLosses& accepted) {
  return accepted.check(
      Loss::local_files,
      "{0} on its node's own disk has changed during the job, or on a tmpfs may have, and is in no "
      "directory that travels; {1}give --same-everywhere {0} if the job does "
      "not write it",
      path, geteuid() == 0 ? "name its directory with --local-dir, or " : "");
}

Result<> check_unchanged(const std::vector<std::string>& writable_outside, const Mounts& mounts,
                         Duration since, const AcceptedLosses& accepted) {
  for (const std::string& path : writable_outside) {
    const std::optional<Status> status = status_at(AT_FDCWD, path);
    if (!status) continue;
    if (status->times.changed >= since ||
        (status->size > 0 && !is_the_systems(path) && hides_stores(path, mounts)))
      return refuse_changed_outside(path, accepted);
  }
  return {};
}

}  // namespace ferry::image::local
