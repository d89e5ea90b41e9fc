#include "image/home/real_files.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/hang_watch.h"
#include "image/home/open_way.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/local/root_links.h"
#include "image/local/roots.h"
#include "image/local/tree_sender.h"
#include "image/proc.h"

namespace ferry::image::home {
namespace {

using local::joined;

bool writes_to(int pid, const std::string& path) {
  return std::ranges::any_of(list_proc(pid, "fd").value_or(std::vector<int>()), [&](int number) {
    if (read_link(fmt::format("/proc/{}/fd/{}", pid, number)).value_or("") != path) return false;
    const std::string info = read_proc(pid, fmt::format("fdinfo/{}", number)).value_or("");
    return (leading_number(value_after(info, "flags:"), 8) & O_ACCMODE) != O_RDONLY;
  });
}

// Another mount has other inodes, and may hang.
Fd open_on_same_mount(int top, const std::string& directory) {
  open_how how{.flags = O_RDONLY | O_DIRECTORY | O_CLOEXEC,
               .resolve = RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS | RESOLVE_NO_XDEV};
  Fd opened(static_cast<int>(syscall(SYS_openat2, top, directory.c_str(), &how, sizeof how)));
  if (opened) keep_access_time(opened.get());
  return opened;
}

// Pages that are yet to be written stay, and the return's sync reports their failure.
void drop_cached_pages(int place) {
  if (const Result<Fd> file = open_file(path_to(place), O_RDONLY))
    posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
}

}  // namespace

RealFiles::RealFiles(std::string root, Fd top, bool is_exposed, Mounts mounts)
    : root_(std::move(root)),
      top_(std::move(top)),
      is_exposed_(is_exposed),
      user_(geteuid()),
      mounts_(std::move(mounts)) {}

Result<RealFiles> RealFiles::open(const std::string& root) {
  const local::GuardedDirectory reached = FERRY_TRY(local::reach_guarded(root));
  Fd top(::open(path_to(reached.place.get()).c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!top) return fail_errno("cannot open {}", root);
  return RealFiles(root, std::move(top), reached.is_exposed, FERRY_TRY(read_mounts(getpid())));
}

Result<Fd> RealFiles::reach(const std::string& path) const {
  FERRY_TRY(check_not_abandoned());
  const auto open_place = [&]() -> Result<Fd> {
    Fd place = local::open_below(top(), path, O_PATH);
    if (place || local::has_vanished(errno)) return place;
    return fail_errno("cannot read {}", joined(root_, path));
  };
  Result<Fd> place = open_place();
  if (place || place.error().error_number != EACCES) return place;
  static std::mutex modes;  // or one thread would close what another has found open
  const std::scoped_lock lock(modes);
  const OpenWay way(top(), local::directory_of(path), X_OK);
  return open_place();
}

// What lies in another user's closed directory is as good as missing.
Result<std::optional<FileState>> RealFiles::stat(const std::string& path) const {
  Result<Fd> reached = reach(path);
  if (!reached && reached.error().error_number == EACCES) return std::nullopt;
  const Fd place = FERRY_TRY(std::move(reached));
  if (!place) return std::nullopt;
  const std::optional<local::Status> status = local::status_at(place.get(), "");
  if (!status) return fail_errno("cannot read {}", joined(root_, path));
  return local::state_of(*status, {}, 0);
}

Result<std::optional<FileState>> RealFiles::read(const std::string& path) const {
  const auto read_whole = [&]() -> Result<std::optional<FileState>> {
    const Fd place = FERRY_TRY(reach(path));
    if (!place) return std::nullopt;
    const std::optional<local::Status> status = local::status_at(place.get(), "");
    if (!status) return fail_errno("cannot read {}", joined(root_, path));
    if (S_ISREG(status->mode) && status->size > 0) drop_cached_pages(place.get());
    return FERRY_TRY(local::read_state_at(place.get(), *status, joined(root_, path)));
  };
  Result<std::optional<FileState>> state = read_whole();
  if (state || state.error().error_number != EACCES) return state;
  // A file that may not be read, such as another user's, equals no other.
  std::optional<FileState> closed = FERRY_TRY(stat(path));
  if (closed) closed->size = UINT64_MAX;
  return closed;
}

Result<std::vector<std::string>> RealFiles::list(const std::string& directory) const {
  const OpenWay way(top(), directory, R_OK);
  const Fd opened = local::open_below(top(), directory, O_RDONLY | O_DIRECTORY);
  const auto found = opened ? local::list_names(opened.get()) : std::nullopt;
  if (!found) return fail_errno("cannot list {}", joined(root_, directory));
  std::vector<std::string> names;
  for (const local::Name& name : *found) names.push_back(name.text);
  return names;
}

bool RealFiles::starts_with(const std::string& path, const FileState& earlier) const {
  local::Status start = status_of(path);
  if (!S_ISREG(start.mode) || start.size < earlier.size) return false;
  start.size = earlier.size;
  const auto state = local::read_state_at(reach(path).value_or(Fd()).get(), start, path);
  return state && have_equal_contents(*state, earlier);
}

local::Status RealFiles::status_of(const std::string& path) const {
  return local::status_at(reach(path).value_or(Fd()).get(), "").value_or(local::Status());
}

bool RealFiles::is_open(const std::string& path, local::OpenFor use) const {
  return local::is_open(reach(path).value_or(Fd()).get(), use);
}

bool RealFiles::is_bound(const std::string& path) const {
  const std::string real = joined(local::real_path_of(root_), path);
  return std::ranges::any_of(local::all_paths_to(real, mounts_), [this](const std::string& other) {
    return std::ranges::count(mounts_, other, &Mount::point) > 0;
  });
}

bool RealFiles::is_restricted(const std::string& path) const {
  const auto metadata = local::metadata_at(reach(path).value_or(Fd()).get());
  return metadata && metadata->restrictions != 0;
}

bool RealFiles::may_read(const std::string& path) const {
  const OpenWay way(top(), local::directory_of(path), X_OK);
  return faccessat(top(), path.c_str(), R_OK, AT_EACCESS | AT_SYMLINK_NOFOLLOW) == 0;
}

bool RealFiles::may_write(const std::string& path) const {
  const OpenWay way(top(), local::directory_of(path), X_OK);
  return faccessat(top(), path.c_str(), W_OK, AT_EACCESS | AT_SYMLINK_NOFOLLOW) == 0 ||
         errno != EACCES || status_of(path).owner == user_;
}

bool RealFiles::is_worked_in(const std::string& directory) const {
  const auto processes = list_directory("/proc");
  return processes && std::ranges::any_of(*processes, [&](const auto& process) {
           return is_within(read_link(process / "cwd").value_or(""), joined(root_, directory));
         });
}

bool RealFiles::is_written_by_user(const std::string& path) const {
  const auto processes = list_directory("/proc");
  return processes && std::ranges::any_of(*processes, [&](const auto& process) {
           const auto pid = static_cast<int>(leading_number(process.filename().string()));
           const std::optional<local::Status> status = local::status_at(AT_FDCWD, process);
           return pid > 0 && status && status->owner == user_ &&
                  writes_to(pid, joined(root_, path));
         });
}

bool RealFiles::has_true_times() const {
  return local::has_true_times(top());
}

std::multimap<std::uint64_t, std::string> RealFiles::find(
    const std::set<std::uint64_t>& inodes) const {
  std::multimap<std::uint64_t, std::string> paths;
  for (std::vector<std::string> pending{"."}; !pending.empty();) {
    const std::string directory = std::move(pending.back());
    pending.pop_back();
    const Fd opened = open_on_same_mount(top(), directory);
    const std::optional<local::Status> status = local::status_at(opened.get(), "");
    if (!status ||
        (directory != "." && status->owner != user_ && !inodes.contains(status->id.inode)))
      continue;
    for (const auto& name : local::list_names(opened.get()).value_or(std::vector<local::Name>())) {
      if (name.text.starts_with(local::store_prefix)) continue;
      if (inodes.contains(name.inode)) paths.emplace(name.inode, joined(directory, name.text));
      if (name.may_be_directory) pending.push_back(joined(directory, name.text));
    }
  }
  return paths;
}

}  // namespace ferry::image::home
