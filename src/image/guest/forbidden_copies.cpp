#include "image/guest/forbidden_copies.h"

#include <sys/syscall.h>
#include <unistd.h>

#include "image/guest/kept_errno.h"
#include "image/guest/state.h"

namespace ferry::image {
namespace {

bool is_forbidden_copy(int directory, const char* name, int stat_flags) {
  const KeptErrno kept;
  for (std::uint64_t moves = 0; (moves = move_count()) > 0;) {
    const auto& [header, files] = guest_state()->ids;
    struct statx found{};
    const bool is_forbidden =
        header.read_only_count > 0 &&
        syscall(SYS_statx, directory, name, stat_flags | AT_STATX_DONT_SYNC,
                STATX_BASIC_STATS | STATX_BTIME, &found) == 0 &&
        stands_for_read_only(id_of(found), times_of(found), {files.data(), header.file_count},
                             header.arrived);
    if (moves == move_count()) return is_forbidden;
  }
  return false;
}

bool protects_hard_links() {
  const KeptErrno kept;
  const long file = syscall(SYS_open, "/proc/sys/fs/protected_hardlinks", O_RDONLY | O_CLOEXEC);
  char setting = '1';
  syscall(SYS_read, file, &setting, 1);
  syscall(SYS_close, file);
  return setting != '0';
}

}  // namespace

bool forbids_open(int directory, const char* name, int flags) {
  if ((flags & O_ACCMODE) == O_RDONLY || (flags & (O_EXCL | O_PATH)) != 0 ||
      !is_forbidden_copy(directory, name, (flags & O_NOFOLLOW) != 0 ? AT_SYMLINK_NOFOLLOW : 0))
    return false;
  errno = EACCES;
  return true;
}

bool forbids_link(int directory, const char* name, int flags) {
  const int follows = (flags & AT_SYMLINK_FOLLOW) != 0 ? 0 : AT_SYMLINK_NOFOLLOW;
  if (!is_forbidden_copy(directory, name, follows | (flags & AT_EMPTY_PATH)) ||
      !protects_hard_links())
    return false;
  errno = EPERM;
  return true;
}

}  // namespace ferry::image
