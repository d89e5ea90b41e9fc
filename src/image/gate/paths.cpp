#include "image/gate/paths.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "image/file_ids/loader.h"
#include "image/files/devices.h"
#include "image/files/notes.h"
#include "image/local/in_time.h"
#include "image/local/paths.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

constexpr int no_argument = -1;

// One path of a call, by the places of its arguments.
struct PathArgument {
  std::uint64_t number = 0;
  int directory = no_argument;
  int path = 0;
  bool may_follow_link = true;
  int flags = no_argument;  // in which AT_SYMLINK_NOFOLLOW says that it does not
};

// clang-format off
constexpr auto path_arguments = std::to_array<PathArgument>({
    {SYS_open}, {SYS_creat}, {SYS_stat}, {SYS_statfs}, {SYS_access}, {SYS_truncate}, {SYS_chdir},
    {SYS_chmod}, {SYS_chown}, {SYS_utime}, {SYS_utimes}, {SYS_getxattr}, {SYS_lgetxattr},
    {SYS_setxattr}, {SYS_lsetxattr}, {SYS_listxattr}, {SYS_llistxattr},
    {SYS_lstat, no_argument, 0, false}, {SYS_readlink, no_argument, 0, false},
    {SYS_mkdir, no_argument, 0, false}, {SYS_rmdir, no_argument, 0, false},
    {SYS_unlink, no_argument, 0, false}, {SYS_symlink, no_argument, 1, false},
    {SYS_link, no_argument, 0, false}, {SYS_link, no_argument, 1, false},
    {SYS_rename, no_argument, 0, false}, {SYS_rename, no_argument, 1, false},
    {SYS_openat, 0, 1}, {SYS_faccessat, 0, 1}, {SYS_fchmodat, 0, 1},
    {SYS_newfstatat, 0, 1, true, 3}, {SYS_statx, 0, 1, true, 2}, {SYS_faccessat2, 0, 1, true, 3},
    {SYS_utimensat, 0, 1, true, 3}, {SYS_fchownat, 0, 1, true, 4},
    {SYS_readlinkat, 0, 1, false}, {SYS_mkdirat, 0, 1, false}, {SYS_unlinkat, 0, 1, false},
    {SYS_symlinkat, 1, 2, false}, {SYS_linkat, 0, 1}, {SYS_linkat, 2, 3, false},
    {SYS_renameat, 0, 1, false}, {SYS_renameat, 2, 3, false},
    {SYS_renameat2, 0, 1, false}, {SYS_renameat2, 2, 3, false}});
// clang-format on

// Links are followed as the thread would follow them, but not those of /proc to open files. The
// kernel gives up at a ".." if anything on the host has been renamed or mounted meanwhile.
Fd open_in_root(int root, const std::string& path, std::uint64_t flags) {
  constexpr int attempts_max = 100;
  const open_how how{.flags = O_PATH | O_CLOEXEC | flags,
                     .resolve = RESOLVE_IN_ROOT | RESOLVE_NO_MAGICLINKS};
  for (int attempt = 1;; ++attempt) {
    const long file = syscall(SYS_openat2, root, path.c_str(), &how, sizeof how);
    if (file >= 0 || errno != EAGAIN || attempt == attempts_max) return Fd(static_cast<int>(file));
  }
}

std::string real_path_of_open(const Fd& file) {
  return read_link(proc_path(getpid(), fmt::format("fd/{}", file.get()))).value_or("");
}

// A name that is missing belongs to the nearest directory above it. A link that leads to a missing
// name could make that anywhere.
bool leads_to_shared(int root, const std::string& path, bool follows, const GatePlaces& table,
                     bool is_above_missing = false) {
  const Fd file = open_in_root(root, path, O_NOFOLLOW);
  if (!file) {
    return errno == ENOENT && path != "/" &&
           leads_to_shared(root, local::directory_of(path), true, table, true);
  }
  struct stat status{};
  if (fstat(file.get(), &status) != 0) return false;
  const std::string real = real_path_of_open(file);
  if (follows && S_ISLNK(status.st_mode)) {
    const Fd target = open_in_root(root, path, 0);
    return target &&
           leads_to_shared(root, real_path_of_open(target), false, table, is_above_missing);
  }
  if (is_within(real, "/dev/infiniband")) return true;
  // A rank that was held with another device open could not move.
  if (S_ISCHR(status.st_mode)) return is_stateless_device(status.st_rdev);
  return place_at(real, table).shares_files || is_within(real, "/sys") ||
         (!is_above_missing && is_within(real, "/proc"));
}

// The agent is not "self" in the rank's /proc, and so cannot look these up.
bool is_about_itself(std::string_view path, bool follows) {
  for (const std::string_view prefix : {"/proc/self/", "/proc/thread-self/"}) {
    if (!path.starts_with(prefix)) continue;
    path.remove_prefix(prefix.size());
    if (!follows && path.starts_with("fd/")) path.remove_prefix(3);
    return path.find('/') == path.npos &&
           (!follows || (path != "cwd" && path != "root" && path != "exe"));
  }
  return false;
}

// ferry's library makes these under its lock, without which the rank can move neither on nor back.
// It opens the memory that it lends anew, and fills closed standard descriptors before it opens a
// network device.
bool opens_no_file(const SystemCall& call, std::string_view path) {
  constexpr std::string_view descriptors = "/proc/self/fd/";
  if (call.number != SYS_openat) return false;
  if (!path.starts_with(descriptors)) return path == "/" && (call.arguments[2] & O_PATH) != 0;
  path.remove_prefix(descriptors.size());
  return path.find('/') == path.npos &&
         read_link(proc_path(call.thread, fmt::format("fd/{}", path)))
             .value_or("")
             .starts_with("/memfd:");
}

bool is_status_call(std::uint64_t number) {
  return number == SYS_newfstatat || number == SYS_statx || number == SYS_stat;
}

bool is_shared_path(const SystemCall& call, const PathArgument& argument, const GatePlaces& table) {
  const Result<RemoteMemory> memory = RemoteMemory::open(call.thread);
  if (!memory) return false;
  std::string path = read_path(*memory, call.arguments.at(argument.path));
  const bool follows =
      argument.may_follow_link && (argument.flags == no_argument ||
                                   (call.arguments.at(argument.flags) & AT_SYMLINK_NOFOLLOW) == 0);
  // The first is fstat(), and localtime() asks the second at every call.
  if (is_status_call(call.number) && (path.empty() || path == "/etc/localtime")) return true;
  if (is_about_itself(path, follows) || opens_no_file(call, path)) return true;
  if (!path.starts_with('/')) {
    const std::string directory = name_of_descriptor(call, argument.directory);
    if (!directory.starts_with('/')) return false;
    path = path.empty() ? directory : local::joined(directory, path);
  }
  return local::in_time([=, thread = call.thread]() -> Result<bool> {
           const Fd root = FERRY_TRY(open_file(proc_path(thread, "root"), O_PATH));
           return leads_to_shared(root.get(), path, follows, table);
         })
      .value_or(false);
}

}  // namespace

std::string name_of_descriptor(const SystemCall& call, int argument) {
  const int number =
      argument == no_argument ? AT_FDCWD : static_cast<int>(call.arguments.at(argument));
  const std::string link = number == AT_FDCWD ? "cwd" : fmt::format("fd/{}", number);
  return read_link(proc_path(call.thread, link)).value_or("");
}

bool is_ranks_own(std::string_view path) {
  return is_within_any(path, std::array{scratch_mount, notes_directory, guest_mount});
}

bool names_only_shared_paths(const SystemCall& call, const GatePlaces& table) {
  bool is_known = false;
  for (const PathArgument& argument : path_arguments) {
    if (argument.number != call.number) continue;
    if (!is_shared_path(call, argument, table)) return false;
    is_known = true;
  }
  return is_known;
}

}  // namespace ferry::image
