#include "image/local/guarded.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <deque>
#include <map>
#include <mutex>
#include <ranges>

#include "base/text.h"
#include "image/files/file.h"
#include "image/local/paths.h"
#include "image/local/status.h"
#include "image/proc.h"

namespace ferry::image::local {
namespace {

constexpr int followed_links_max = 40;  // as in the kernel

struct Reached {
  Fd place;
  uid_t owner = 0;
  gid_t group = 0;
  mode_t mode = 0;

  // With an ACL, the group's bits stand for the users that it names too.
  bool is_open_to_others() const {
    if ((mode & S_IWOTH) != 0) return true;
    if ((mode & S_IWGRP) == 0) return false;
    return group != 0 ||
           getxattr(path_to(place.get()).c_str(), "system.posix_acl_access", nullptr, 0) >= 0;
  }
};

// A directory or a symbolic link. O_DIRECTORY wakes an automounter. No file server is asked.
std::optional<Reached> reach_name(int directory, const std::string& name) {
  constexpr int flags = O_PATH | O_NOFOLLOW | O_CLOEXEC;
  Fd place(openat(directory, name.c_str(), flags | O_DIRECTORY));
  if (!place && errno == ENOTDIR) place.reset(openat(directory, name.c_str(), flags));
  struct statx found{};
  if (!place || statx(place.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
                      STATX_TYPE | STATX_MODE | STATX_UID | STATX_GID, &found) != 0)
    return std::nullopt;
  if (S_ISDIR(found.stx_mode) || S_ISLNK(found.stx_mode))
    return Reached{std::move(place), found.stx_uid, found.stx_gid, found.stx_mode};
  errno = ENOTDIR;
  return std::nullopt;
}

// It is never destroyed, since detached threads may use it until the process ends.
class HeldDirectories {
 public:
  struct Way {
    std::shared_ptr<const Fd> place;
    std::string top;
  };

  static HeldDirectories& all() {
    static auto& table = *new HeldDirectories;
    return table;
  }

  void add(const std::string& path, const std::shared_ptr<const Fd>& place) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(places_, [](const auto& each) { return each.second.expired(); });
    places_[path] = place;
  }

  std::optional<Way> find(const std::string& path) {
    if (path.find(store_prefix) == path.npos) return std::nullopt;
    const std::scoped_lock lock(mutex_);
    for (const auto& [top, weak] : places_) {
      if (!is_within(path, top)) continue;
      if (auto place = weak.lock()) return Way{std::move(place), top};
    }
    return std::nullopt;
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<const Fd>> places_;
};

class GuardedWalk {
 public:
  GuardedWalk(std::string path, std::optional<mode_t> missing_mode)
      : path_(std::move(path)), missing_mode_(missing_mode) {}

  Result<GuardedDirectory> run() {
    const auto held = HeldDirectories::all().find(path_);
    FERRY_TRY(held ? begin_in(*held) : begin_at_top());
    while (!names_.empty()) {
      const std::string name = std::move(names_.front());
      names_.pop_front();
      FERRY_TRY(step_to(name));
    }
    return GuardedDirectory{std::move(here_.place), is_exposed_};
  }

 private:
  Result<> begin_at_top() {
    take_up(path_);
    FERRY_TRY(go_on_at("/"));
    return path_.starts_with('/') ? Result<>() : go_on_at(".");
  }

  Result<> begin_in(const HeldDirectories::Way& held) {
    std::optional<Reached> reached = reach_name(held.place->get(), ".");
    if (!reached) return fail_errno("cannot open {}", path_);
    here_ = std::move(*reached);
    is_exposed_ = true;
    take_up(path_.substr(held.top.size()));
    return check_store(last_name_of(held.top), here_);
  }

  Result<> go_on_at(const char* start) {
    std::optional<Reached> reached = reach_name(AT_FDCWD, start);
    if (!reached) return fail_errno("cannot open {}", path_);
    here_ = std::move(*reached);
    is_at_top_ = *start == '/';
    return {};
  }

  void take_up(std::string_view path) {
    const auto names = split(path, "/");
    for (const std::string_view name : names | std::views::reverse) names_.emplace_front(name);
  }

  static bool is_trusted(uid_t user) { return user == geteuid() || user == 0; }

  // In a user namespace, root may have the same number as all other users. Only / is surely root's.
  bool can_be_replaced(const Reached& entry) const {
    const bool is_sticky = (here_.mode & S_ISVTX) != 0;
    return !(is_at_top_ || is_trusted(here_.owner)) ||
           (here_.is_open_to_others() && !(is_sticky && is_trusted(entry.owner)));
  }

  Result<> step_to(const std::string& name) {
    std::optional<Reached> entry = reach_name(here_.place.get(), name);
    if (!entry && errno == ENOENT && missing_mode_ &&
        (mkdirat(here_.place.get(), name.c_str(), *missing_mode_) == 0 || errno == EEXIST))
      entry = reach_name(here_.place.get(), name);
    if (!entry) return fail_errno("cannot open {}", path_);
    is_exposed_ |= can_be_replaced(*entry);
    if (S_ISLNK(entry->mode)) return follow(name, *entry);
    if (is_exposed_ && name.starts_with(store_prefix)) FERRY_TRY(check_store(name, *entry));
    here_ = std::move(*entry);
    is_at_top_ = false;
    return {};
  }

  // No other directory of the user's is unreadable to its owner, so such a one is a true store that
  // the user has opened, as by `chmod -R g+w`.
  Result<> check_store(const std::string& name, const Reached& store) const {
    if (store.owner != geteuid())
      return refuse(EPERM, name, "is another user's", "put the true directory back");
    if ((store.mode & S_IRUSR) == 0 || !store.is_open_to_others()) return {};
    return refuse(EPERM, name, "may be written by others", "if you have done that, run chmod go-w");
  }

  Result<> follow(const std::string& name, const Reached& link) {
    if (is_exposed_)
      return refuse(ELOOP, name, "is a symbolic link", "put the true directory back");
    errno = ELOOP;
    const std::string target =
        ++followed_links_ <= followed_links_max ? link_target_at(link.place.get(), "") : "";
    if (target.empty()) return fail_errno("cannot open {}", path_);
    take_up(target);
    return target.starts_with('/') ? go_on_at("/") : Result<>();
  }

  Result<> refuse(int error_number, const std::string& name, std::string_view fault,
                  std::string_view remedy) const {
    return tl::unexpected(
        Error{fmt::format("cannot open {}: {} {}, and another user can have put it there; {}",
                          path_, name, fault, remedy),
              error_number});
  }

  std::string path_;
  std::optional<mode_t> missing_mode_;
  std::deque<std::string> names_;  // yet to be opened
  Reached here_;
  bool is_at_top_ = false;
  bool is_exposed_ = false;
  int followed_links_ = 0;
};

}  // namespace

Result<GuardedDirectory> reach_guarded(const std::string& path,
                                       std::optional<mode_t> missing_mode) {
  Result<GuardedDirectory> reached = GuardedWalk(path, missing_mode).run();
  if (!reached) errno = reached.error().error_number;
  return reached;
}

Result<HeldDirectory> hold_directory(const std::string& path) {
  GuardedDirectory reached = FERRY_TRY(reach_guarded(path));
  if (!reached.is_exposed) return HeldDirectory();
  auto place = std::make_shared<const Fd>(std::move(reached.place));
  HeldDirectories::all().add(path, place);
  return place;
}

std::string held_path(const std::string& path) {
  const auto held = HeldDirectories::all().find(path);
  return held ? path_to(held->place->get()) + "/." + path.substr(held->top.size()) : path;
}

Result<Fd> open_guarded(const std::string& path, int flags, mode_t mode) {
  const bool is_directory = (flags & O_DIRECTORY) != 0 || path == "/";
  Fd directory = FERRY_TRY(reach_guarded(is_directory ? path : directory_of(path))).place;
  if (is_directory && (flags & O_PATH) != 0) return directory;
  const std::string name = is_directory ? "." : last_name_of(path);
  Fd opened(openat(directory.get(), name.c_str(), flags | O_NOFOLLOW | O_CLOEXEC, mode));
  if (!opened) return fail_errno("cannot open {}", path);
  return opened;
}

Result<std::string> read_guarded(const std::string& path) {
  const Fd file = FERRY_TRY(open_guarded(path, O_RDONLY));
  Result<std::string> text = read_to_end(file.get());
  return text ? text : fail("{}: {}", path, text.error().message);
}

bool call_guarded(const std::string& path, const EntryCall& call) {
  const Result<GuardedDirectory> above = reach_guarded(directory_of(path));
  return above && call(above->place.get(), last_name_of(path).c_str()) == 0;
}

bool call_below(int top, const std::string& path, const EntryCall& call) {
  if (path.find('/') == path.npos) return call(top, path.c_str()) == 0;
  const Fd above = open_below(top, directory_of(path), O_PATH | O_DIRECTORY);
  return above && call(above.get(), last_name_of(path).c_str()) == 0;
}

bool unlink_guarded(const std::string& path, int flags) {
  return call_guarded(
      path, [flags](int directory, const char* name) { return unlinkat(directory, name, flags); });
}

bool rename_guarded(const std::string& from, const std::string& to, unsigned flags) {
  return call_guarded(from, [&](int source, const char* old_name) {
    const auto rename = [&](int target, const char* new_name) {
      return renameat2(source, old_name, target, new_name, flags);
    };
    return call_guarded(to, rename) ? 0 : -1;
  });
}

bool symlink_guarded(const std::string& target, const std::string& path) {
  return call_guarded(path, [&](int directory, const char* name) {
    return symlinkat(target.c_str(), directory, name);
  });
}

bool touch_guarded(const std::string& path, const timespec* times) {
  return call_guarded(path, [times](int directory, const char* name) {
    return utimensat(directory, name, times, AT_SYMLINK_NOFOLLOW);
  });
}

bool touch_guarded(const std::string& path, Duration accessed, Duration modified) {
  return touch_guarded(path, std::array{to_timespec(accessed), to_timespec(modified)}.data());
}

bool chmod_guarded(const std::string& directory, mode_t mode) {
  const Result<GuardedDirectory> reached = reach_guarded(directory);
  return reached && chmod(path_to(reached->place.get()).c_str(), mode) == 0;
}

// An empty directory of the user's own does as well as the new one.
Result<Fd> make_guarded_directory(const std::string& path) {
  const auto make = [](int above, const char* name) { return mkdirat(above, name, S_IRWXU); };
  FERRY_TRY(reach_guarded(directory_of(path)));
  if (!call_guarded(path, make)) return fail_errno("cannot make {}", path);
  const GuardedDirectory made = FERRY_TRY(reach_guarded(path));
  const std::string own_path = path_to(made.place.get());
  const Status status = status_at(made.place.get(), "").value_or(Status());
  const auto replaced = [&] { return fail("another user has replaced {}", path); };
  if (made.is_exposed && (status.owner != geteuid() || (status.mode & (S_IRWXG | S_IRWXO)) != 0))
    return replaced();
  if ((status.mode & S_IRWXU) != S_IRWXU && chmod(own_path.c_str(), S_IRWXU) != 0)
    return fail_errno("cannot make {}", path);
  Fd opened(open(own_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const auto names = opened ? list_names(opened.get()) : std::nullopt;
  if (!names) return fail_errno("cannot make {}", path);
  if (!names->empty()) return replaced();
  return opened;
}

}  // namespace ferry::image::local
