#include "image/local/view.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/hang_watch.h"
#include "image/chosen_pid.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/local/walk.h"
#include "image/proc.h"

namespace ferry::image::local {
namespace {

class ViewMaker {
 public:
  ViewMaker(StoredRoot& root, Fd top) : root_(root), record_(root.record), top_(std::move(top)) {
    binds_.push_back({root.tree(), record_.root});
  }

  Result<bool> show_own(const std::string& path) { return show_own(path, path); }

  // The copy's own entry wins, and a path whose directory is not in the copy is left out.
  Result<bool> show_own(const std::string& path, const std::string& real_path) {
    const std::string below = relative_to(path, record_.root);
    const Fd directory = open_below(top_.get(), directory_of(below), O_PATH | O_DIRECTORY);
    if (!directory || is_within_any(path, shown_) || status_at(top_.get(), below)) return false;
    struct statx real{};
    // A file server that is mounted there is not asked.
    if (statx(AT_FDCWD, real_path.c_str(),
              AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC, STATX_TYPE, &real) != 0)
      return false;
    FERRY_TRY(make_placeholder(below, real.stx_mode, real_path));
    root_.shown_paths[record_.placeholders.back()] = real_path;
    if (!S_ISLNK(real.stx_mode)) binds_.push_back({real_path, path});
    if (S_ISDIR(real.stx_mode)) shown_.push_back(path);
    return S_ISDIR(real.stx_mode);
  }

  Result<> show_way_to(const std::string& path) {
    if (path == record_.root) return {};
    FERRY_TRY(show_way_to(directory_of(path)));
    FERRY_TRY(show_own(path));
    return {};
  }

  Result<> show_other_users(const std::string& path, const std::set<std::string>& left_out,
                            const KnownNames* only) {
    const Fd directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
    for (const Name& name : list_names(directory.get()).value_or(std::vector<Name>())) {
      const std::string entry = joined(path, name.text);
      if (is_own_name(name.text) || left_out.contains(entry) ||
          (only != nullptr && !std::ranges::binary_search(only->names, name.text)))
        continue;
      const std::optional<Status> status = status_at(directory.get(), name.text);
      if (status && status->owner != geteuid() && FERRY_TRY(show_own(entry)))
        record_.bound_directories.push_back(entry);
    }
    return {};
  }

  std::vector<Bind> take() { return std::move(binds_); }

 private:
  // Its directory keeps its mode and times.
  Result<> make_placeholder(const std::string& below, mode_t type, const std::string& real) {
    const int top = top_.get();
    const char* const path = below.c_str();
    const std::string directory = directory_of(below);
    const Status before = status_at(top, directory).value_or(Status());
    const bool is_locked = (before.mode & S_IWUSR) == 0;
    if (is_locked) std::ignore = fchmodat(top, directory.c_str(), before.mode | S_IWUSR, 0);
    const int made = S_ISDIR(type)   ? mkdirat(top, path, S_IRWXU)
                     : S_ISLNK(type) ? symlinkat(link_target_at(AT_FDCWD, real).c_str(), top, path)
                                     : mknodat(top, path, S_IFREG, 0);
    const std::optional<Status> status = made == 0 ? status_at(top, below) : std::nullopt;
    if (!status) return fail_errno("cannot make a place for {} in the copy", real);
    record_.placeholders.push_back({status->id.inode, status->times.born});
    if (is_locked) std::ignore = fchmodat(top, directory.c_str(), before.mode, 0);
    const std::array times{to_timespec(before.accessed), to_timespec(before.times.modified)};
    utimensat(top, directory.c_str(), times.data(), 0);
    return {};
  }

  StoredRoot& root_;
  Record& record_;
  Fd top_;
  std::vector<Bind> binds_;
  std::vector<std::string> shown_;  // directories
};

struct BindFailure {
  std::size_t index = 0;
  int error_number = 0;
};

// A store may lie in input that is read-only, if a later drain has named a directory above it.
bool comes_from_store(const Bind& bind) {
  return bind.from.find(store_prefix) != bind.from.npos;
}

// The ranks' namespace can take a source only by its path, on which another user may rename.
struct BindSource {
  int tree = -1;
  std::optional<FileId> expected;  // if it is in a store
};

Result<std::vector<BindSource>> find_sources(const std::vector<Bind>& binds) {
  std::vector<BindSource> sources(binds.size());
  for (std::size_t index = 0; index < binds.size(); ++index) {
    if (!comes_from_store(binds[index]) || binds[index].from == binds[index].to) continue;
    const Fd place = FERRY_TRY(open_guarded(binds[index].from, O_PATH));
    sources[index].expected = status_at(place.get(), "").value_or(Status()).id;
  }
  return sources;
}

bool is_as_expected(const BindSource& source) {
  struct stat taken{};
  if (!source.expected || (fstat(source.tree, &taken) == 0 && id_of(taken) == *source.expected))
    return true;
  errno = ESTALE;
  return false;
}

bool set_access(int tree, const Bind& bind) {
  mount_attr access{};
  (bind.is_read_only ? access.attr_set : access.attr_clr) = MOUNT_ATTR_RDONLY;
  return (!bind.is_read_only && !comes_from_store(bind)) ||
         mount_setattr(tree, "", AT_EMPTY_PATH, &access, sizeof access) == 0;
}

// The ranks cannot write what is out of their reach.
bool close_mount(const std::string& point) {
  const Fd opened(open(point.c_str(), O_PATH | O_CLOEXEC));
  mount_attr access{.attr_set = MOUNT_ATTR_RDONLY};
  return !opened || mount_setattr(opened.get(), "", AT_EMPTY_PATH, &access, sizeof access) == 0;
}

// A process does not see a mount on its root, so the two change places for all in the namespace.
bool become_root(int tree) {
  return fchdir(tree) == 0 && syscall(SYS_pivot_root, ".", ".") == 0 &&
         umount2(".", MNT_DETACH) == 0;
}

// Runs in the child of a process with threads, so it allocates nothing. All sources are taken
// first, since the first bind hides them. Another user's entry may have gone meanwhile.
BindFailure make_binds(int user, int mounts, const std::vector<Bind>& binds,
                       std::vector<BindSource>& sources) {
  if ((user >= 0 && setns(user, CLONE_NEWUSER) != 0) || setns(mounts, CLONE_NEWNS) != 0)
    return {0, errno};
  constexpr unsigned flags = OPEN_TREE_CLONE | AT_RECURSIVE | AT_NO_AUTOMOUNT | AT_SYMLINK_NOFOLLOW;
  const auto is_harmless = [&](std::size_t index) {
    return errno == ENOENT && binds[index].from == binds[index].to;
  };
  for (std::size_t index = 0; index < binds.size(); ++index) {
    if (binds[index].from.empty()) continue;
    sources[index].tree = open_tree(AT_FDCWD, binds[index].from.c_str(), flags);
    if (sources[index].tree < 0 && !is_harmless(index)) return {index, errno};
    if (sources[index].tree >= 0 &&
        !(is_as_expected(sources[index]) && set_access(sources[index].tree, binds[index])))
      return {index, errno};
  }
  for (std::size_t index = 0; index < binds.size(); ++index) {
    if (binds[index].from.empty() && !close_mount(binds[index].to)) return {index, errno};
    if (sources[index].tree >= 0 &&
        move_mount(sources[index].tree, "", AT_FDCWD, binds[index].to.c_str(),
                   MOVE_MOUNT_F_EMPTY_PATH |
                       (binds[index].covers_link ? 0 : MOVE_MOUNT_T_SYMLINKS)) != 0 &&
        !is_harmless(index))
      return {index, errno};
    if (sources[index].tree >= 0 && binds[index].to == "/" && !become_root(sources[index].tree))
      return {index, errno};
  }
  return {};
}

// The broker takes only paths, so its work is checked before any rank runs. Only a bind can have
// made a part of a store the top of a mount.
Result<> check_attached(int pid, const Bind& bind, FileId expected, std::set<std::uint64_t>& seen) {
  const Fd top = FERRY_TRY(open_file(proc_path(pid, "root"), O_PATH | O_DIRECTORY));
  const open_how how{.flags = O_PATH | O_CLOEXEC | (bind.covers_link ? O_NOFOLLOW : 0U),
                     .resolve = RESOLVE_IN_ROOT | RESOLVE_NO_MAGICLINKS};
  Fd place;
  do {  // a rename anywhere on the host fails the lookup of a link with ".."
    place.reset(
        static_cast<int>(syscall(SYS_openat2, top.get(), bind.to.c_str(), &how, sizeof how)));
  } while (!place && errno == EAGAIN);
  struct statx shown{};
  if (!place || statx(place.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_MNT_ID, &shown) != 0)
    return fail_errno("cannot mount {} at the destination", bind.to);
  if (id_of(shown) == expected && (shown.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 &&
      seen.insert(shown.stx_mnt_id).second)
    return {};
  return fail("cannot mount {} at the destination: another user has replaced {}", bind.to,
              bind.from);
}

// As make_binds(), under ferry-privileged-keeper.
Result<> ask_for_binds(int pid, const keeper::BrokerLine& broker, const std::vector<Bind>& binds) {
  using enum keeper::BrokerCall;
  const WatchedThread watched(broker.pid());
  const auto ask = [&](keeper::BrokerCall call, const Bind& bind,
                       const std::string& path) -> Result<bool> {
    const auto done = broker.ask({call, static_cast<std::int32_t>(&bind - binds.data())}, path);
    if (!done && (done.error().error_number != ENOENT || bind.from != bind.to))
      return tl::unexpected(done.error());
    return done.has_value();
  };
  const std::vector<BindSource> sources = FERRY_TRY(find_sources(binds));
  std::set<std::uint64_t> checked_mounts;
  std::vector<const Bind*> left;
  for (const Bind& bind : binds) {
    const auto call = bind.is_read_only        ? copy_read_only
                      : comes_from_store(bind) ? copy_writable
                                               : copy;
    if (bind.from.empty() || FERRY_TRY(ask(call, bind, bind.from))) left.push_back(&bind);
  }
  for (const Bind* bind : left) {
    if (bind->from.empty() && !open_file(seen_by(pid, bind->to), O_PATH)) continue;
    const auto call = bind->from.empty()  ? make_read_only
                      : bind->covers_link ? attach_on_link
                                          : attach;
    FERRY_TRY(ask(call, *bind, bind->to));
    const std::optional<FileId>& expected = sources[bind - binds.data()].expected;
    if (expected && bind->to != "/")  // no process sees a mount on its root
      FERRY_TRY(check_attached(pid, *bind, *expected, checked_mounts));
  }
  return {};
}

// The kernel mounts nothing on a file that has lost its name, and to unmount it first would show
// the placeholder for a moment.
bool replace_mount(int tree, const Bind& bind) {
  constexpr unsigned beneath = 0x200;  // MOVE_MOUNT_BENEATH
  struct statx old{};
  struct stat now{};
  struct statvfs mount{};
  if (statx(AT_FDCWD, bind.to.c_str(), AT_SYMLINK_NOFOLLOW, STATX_INO, &old) != 0 ||
      (old.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0 || fstat(tree, &now) != 0 ||
      now.st_ino == old.stx_ino || statvfs(bind.to.c_str(), &mount) != 0)
    return true;
  mount_attr access{.attr_set = (mount.f_flag & ST_RDONLY) != 0 ? MOUNT_ATTR_RDONLY : 0U,
                    .propagation = MS_PRIVATE};
  return mount_setattr(tree, "", AT_EMPTY_PATH, &access, sizeof access) == 0 &&
         move_mount(tree, "", AT_FDCWD, bind.to.c_str(), MOVE_MOUNT_F_EMPTY_PATH | beneath) == 0 &&
         umount2(bind.to.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) == 0;
}

bool add_mount(int tree, const Bind& bind) {
  mount_attr access{.attr_set = bind.is_read_only ? MOUNT_ATTR_RDONLY : 0U,
                    .propagation = MS_PRIVATE};
  return mount_setattr(tree, "", AT_EMPTY_PATH | AT_RECURSIVE, &access, sizeof access) == 0 &&
         move_mount(tree, "", AT_FDCWD, bind.to.c_str(), MOVE_MOUNT_F_EMPTY_PATH) == 0;
}

bool reopen_file(int tree, const Bind& bind) {
  struct statx seen{};
  struct stat now{};
  return statx(AT_FDCWD, bind.to.c_str(), AT_SYMLINK_NOFOLLOW, STATX_INO, &seen) != 0 ||
         (seen.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 || fstat(tree, &now) != 0 ||
         id_of(seen) != id_of(now) || add_mount(tree, bind);
}

// As make_binds(). The copy hides the sources from the ranks, so they are taken in a namespace of
// this child's own.
template <bool (*attach)(int, const Bind&)>
BindFailure bind_hidden(int user, int mounts, const std::vector<Bind>& binds,
                        std::vector<BindSource>& sources) {
  if ((user >= 0 && setns(user, CLONE_NEWUSER) != 0) || unshare(CLONE_NEWNS) != 0)
    return {0, errno};
  for (std::size_t index = 0; index < binds.size(); ++index)
    sources[index].tree =
        open_tree(AT_FDCWD, binds[index].from.c_str(), OPEN_TREE_CLONE | AT_SYMLINK_NOFOLLOW);
  if (setns(mounts, CLONE_NEWNS) != 0) return {0, errno};
  for (std::size_t index = 0; index < binds.size(); ++index) {
    if (sources[index].tree >= 0 && !attach(sources[index].tree, binds[index]))
      return {index, errno};
  }
  return {};
}

// Empty if the process is in the same one as this.
Result<Fd> open_namespace(int pid, const char* name) {
  const std::string path = proc_path(pid, name);
  if (FERRY_TRY(read_link(path)) == FERRY_TRY(read_link(proc_path(getpid(), name)))) return Fd();
  return open_file(path, O_RDONLY);
}

// Only a process with one thread can enter another's namespaces. A fork would copy the page tables
// of an agent that has threads and buffers for each rank, and make all of those threads fault.
Result<> mount_in_child(int pid, const std::vector<Bind>& binds, decltype(make_binds) make) {
  if (binds.empty()) return {};
  const Fd user = FERRY_TRY(open_namespace(pid, "ns/user"));
  const Fd mounts = FERRY_TRY(open_namespace(pid, "ns/mnt"));
  if (!mounts) return fail("the process has no mount namespace in which to show its files");
  Pipe report = FERRY_TRY(make_pipe());
  std::vector<BindSource> sources = FERRY_TRY(find_sources(binds));
  std::array kept{user.get(), mounts.get(), report.write_end.get()};
  std::ranges::sort(kept);
  const WatchedThread watched(0);
  const pid_t child = vfork();  // NOLINT(bugprone-unsafe-functions,*.vfork,*.Vfork)
  if (child < 0) return fail_errno("cannot start a process to mount {}", binds.front().to);
  if (child == 0) {
    watched.watch_caller_instead();
    // If it hangs in a file system, it must not keep the host's sockets and locks.
    unsigned first = 0;
    for (const int number : kept) {
      if (number > static_cast<int>(first)) close_range(first, number - 1, 0);
      first = number + 1;
    }
    close_range(first, ~0U, 0);
    const BindFailure failure = make(user.get(), mounts.get(), binds, sources);
    _exit(write(report.write_end.get(), &failure, sizeof failure) < 0 ? 1 : 0);
  }
  report.write_end.reset();
  BindFailure failure{0, EINTR};
  std::ignore = read_exactly(report.read_end.get(), std::as_writable_bytes(std::span(&failure, 1)));
  waitpid(child, nullptr, 0);
  errno = failure.error_number;
  if (errno == 0) return {};
  return fail_errno("cannot mount {} at the destination", binds[failure.index].to);
}

}  // namespace

Result<std::vector<Bind>> prepare_view(StoredRoot& root, const RootPlan& plan,
                                       const std::set<std::string>& left_out,
                                       const std::set<std::string>& inner_roots) {
  const std::string& top = root.record.root;
  const std::vector<KnownNames>& known = plan.known_names;
  const WorkingAt working(top);
  ViewMaker maker(root, FERRY_TRY(open_guarded(root.tree(), O_PATH | O_DIRECTORY)));
  for (const std::string& path : root.record.shared_directories) {
    const auto only = std::ranges::find(known, path, &KnownNames::directory);
    FERRY_TRY(maker.show_other_users(joined(top, path), left_out,
                                     only != known.end() ? &*only : nullptr));
  }
  for (const RenamedPath& path : plan.renamed) {
    const auto is_inside = [&](const std::string& inner) { return is_within(inner, path.real); };
    if (std::ranges::any_of(inner_roots, is_inside))
      return fail("it has renamed a directory above the mount {}, which travels; rename that back",
                  path.real);
    FERRY_TRY(maker.show_own(path.seen, path.real));
  }
  for (const std::string& path : left_out) {
    if (path == top || !is_within(path, top) ||
        std::ranges::count(plan.renamed, path, &RenamedPath::real) > 0)
      continue;
    if (inner_roots.contains(path)) FERRY_TRY(maker.show_way_to(path));
    FERRY_TRY(maker.show_own(path));
  }
  return maker.take();
}

std::vector<RenamedPath> find_renamed(const StoredRoot& root, const Tree& tree) {
  std::vector<RenamedPath> renamed;
  for (const Directory& directory : tree) {
    for (const Entry& entry : directory.placeholders) {
      const auto real = root.shown_paths.find({entry.status.id.inode, entry.status.times.born});
      const std::string seen = joined(root.record.root, joined(directory.path, entry.name));
      if (real != root.shown_paths.end() && real->second != seen)
        renamed.push_back({seen, real->second});
    }
  }
  std::ranges::sort(renamed);
  return renamed;
}

Result<> check_view(const StoredRoot& root, const RootPlan& earlier_plan, const RootPlan& plan) {
  if (plan.renamed != earlier_plan.renamed)
    return fail_transient("a directory in {} was renamed during the move", root.record.root);
  const std::vector<KnownNames>& before = earlier_plan.known_names;
  for (const auto& [directory, names] : plan.known_names) {
    const auto earlier = std::ranges::find(before, directory, &KnownNames::directory);
    if (earlier == before.end()) continue;
    std::vector<std::string> lost;
    std::ranges::set_difference(earlier->names, names, std::back_inserter(lost));
    for (const std::string& name : lost) {
      const std::string path = joined(directory, name);
      const std::optional<Status> shown = status_at(AT_FDCWD, joined(root.tree(), path));
      if (shown && std::ranges::count(root.record.placeholders,
                                      Placeholder{shown->id.inode, shown->times.born}) > 0)
        return fail_transient("{} was removed during the move", joined(root.record.root, path));
    }
  }
  return {};
}

bool is_regular_file(const std::string& path) {
  struct statx found{};
  return statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC,
               STATX_TYPE, &found) == 0 &&
         S_ISREG(found.stx_mode);
}

Result<> bind_for(int pid, const std::vector<Bind>& binds) {
  if (const auto broker = broker_of(pid)) return ask_for_binds(pid, *broker, binds);
  return mount_in_child(pid, binds, make_binds);
}

Result<> rebind_for(int pid, const std::vector<Bind>& binds) {
  return mount_in_child(pid, binds, bind_hidden<replace_mount>);
}

Result<> reopen_for(int pid, const std::vector<Bind>& binds) {
  return mount_in_child(pid, binds, bind_hidden<reopen_file>);
}

Result<> bind_hidden_for(int pid, const std::vector<Bind>& binds) {
  return mount_in_child(pid, binds, bind_hidden<add_mount>);
}

}  // namespace ferry::image::local
