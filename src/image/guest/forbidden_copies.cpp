#include "image/guest/forbidden_copies.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <climits>
#include <string_view>

#include "image/guest/kept_errno.h"
#include "image/guest/state.h"

namespace ferry::image {
namespace {

bool may_deny(Denial denial) {
  return move_count() > 0 && guest_state()->ids.header.denial_max >= denial;
}

bool find_status(int directory, const char* name, int stat_flags, struct statx& found) {
  const KeptErrno kept;
  return syscall(SYS_statx, directory, name, stat_flags | AT_STATX_DONT_SYNC,
                 STATX_BASIC_STATS | STATX_BTIME, &found) == 0;
}

// Whether it is a copy with all of `mode_bits`, whose original has that denial.
bool is_denied(Denial denial, int directory, const char* name, int stat_flags,
               mode_t mode_bits = 0) {
  while (may_deny(denial)) {
    const std::uint64_t moves = move_count();
    const auto& [header, files] = guest_state()->ids;
    struct statx found{};
    const bool result =
        find_status(directory, name, stat_flags, found) &&
        (found.stx_mode & mode_bits) == mode_bits &&
        denial_of_original(id_of(found), times_of(found), {files.data(), header.file_count},
                           header.arrived) >= denial;
    if (moves == move_count()) return result;
  }
  return false;
}

// The same for the directory that has the name. Only a call that needs the buffer shall have it on
// its stack.
[[gnu::noinline]] bool is_denied_in_parent(Denial denial, int directory, const char* name,
                                           mode_t mode_bits = 0) {
  std::string_view path = name;
  while (path.ends_with('/')) path.remove_suffix(1);
  std::array<char, PATH_MAX> parent{};
  path.copy(parent.data(), std::min(path.rfind('/') + 1, parent.size() - 1));
  return is_denied(denial, directory, parent.data(), AT_EMPTY_PATH, mode_bits);
}

// The kernel says first that a name is taken or missing, as `mkdir -p` and `rm -f` expect.
enum class NameState : std::uint8_t { taken, free, invalid };

NameState state_of_name(int directory, const char* name) {
  const KeptErrno kept;
  struct stat status{};
  if (syscall(SYS_newfstatat, directory, name, &status, AT_SYMLINK_NOFOLLOW) == 0)
    return NameState::taken;
  return errno == ENOENT && name != nullptr && *name != 0 ? NameState::free : NameState::invalid;
}

bool forbid_with(int error_number) {
  errno = error_number;
  return true;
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
  if ((flags & O_PATH) != 0) return false;
  if ((flags & O_CREAT) != 0 && forbids_new_name(directory, name)) return true;
  return (flags & O_ACCMODE) != O_RDONLY && (flags & O_EXCL) == 0 &&
         is_denied(Denial::writing, directory, name,
                   (flags & O_NOFOLLOW) != 0 ? AT_SYMLINK_NOFOLLOW : 0) &&
         forbid_with(EACCES);
}

bool forbids_change(const Location& file, int error_number) {
  return error_number != 0 &&
         is_denied(error_number == EPERM ? Denial::ownership : Denial::writing, file.directory,
                   file.name != nullptr ? file.name : "",
                   AT_EMPTY_PATH | (file.follows_link ? 0 : AT_SYMLINK_NOFOLLOW)) &&
         forbid_with(error_number);
}

bool forbids_link(int directory, const char* name, int flags) {
  const int follows = (flags & AT_SYMLINK_FOLLOW) != 0 ? 0 : AT_SYMLINK_NOFOLLOW;
  return is_denied(Denial::writing, directory, name, follows | (flags & AT_EMPTY_PATH)) &&
         protects_hard_links() && forbid_with(EPERM);
}

bool forbids_new_name(int directory, const char* name) {
  return may_deny(Denial::writing) && state_of_name(directory, name) == NameState::free &&
         is_denied_in_parent(Denial::writing, directory, name) && forbid_with(EACCES);
}

bool forbids_removal(int directory, const char* name) {
  if (may_deny(Denial::writing) && state_of_name(directory, name) == NameState::taken &&
      is_denied_in_parent(Denial::writing, directory, name))
    return forbid_with(EACCES);
  return is_denied(Denial::ownership, directory, name, AT_SYMLINK_NOFOLLOW) &&
         is_denied_in_parent(Denial::ownership, directory, name, S_ISVTX) && forbid_with(EPERM);
}

}  // namespace ferry::image
