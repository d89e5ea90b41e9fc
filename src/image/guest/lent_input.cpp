#include "image/guest/lent_input.h"

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <utility>

#include "image/guest/kept_errno.h"
#include "image/guest/note_text.h"
#include "image/guest/owner_calls.h"
#include "image/guest/path_buffer.h"
#include "image/local/loan_names.h"

namespace ferry::image {
namespace {

keeper::OwnerReply ask_about_input(keeper::OwnerCall call, int directory, const char* name,
                                   std::optional<int> flags = {}) {
  const KeptErrno kept;
  if (syscall(SYS_access, local::loan_note_prefix, F_OK) != 0) return 0;
  struct statx status{};
  if (syscall(SYS_statx, directory, name,
              AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC,
              STATX_TYPE | STATX_NLINK | STATX_MNT_ID, &status) != 0 ||
      (call != keeper::OwnerCall::remove_input && status.stx_nlink < 2))
    return 0;
  const PathBuffer request;
  const long note_size = syscall(
      SYS_readlink, ShortPath().append("{}{}", local::loan_note_prefix, status.stx_mnt_id).c_str(),
      request.data(), PATH_MAX);
  std::string_view path(name);
  if (S_ISDIR(status.stx_mode)) path = path.substr(0, path.find_last_not_of('/') + 1);
  const std::string_view last = path.substr(path.rfind('/') + 1);
  const std::size_t size = note_size + 1 + last.size();
  if (note_size < 0 || size > PathBuffer::bytes || last == "." || last == "..") return 0;
  request[note_size] = '/';
  last.copy(&request[note_size + 1], last.size());
  const PathBuffer above;
  std::memcpy(&above[path.copy(above.data(), path.size() - last.size())], ".", 2);
  const long opened = syscall(SYS_openat, directory, above.data(), O_PATH | O_CLOEXEC);
  if (opened < 0) return -errno;
  const keeper::OwnerReply reply =
      ask_about_process({call, 0, flags.value_or(S_ISDIR(status.stx_mode) ? AT_REMOVEDIR : 0)},
                        {request.data(), size}, {}, static_cast<int>(opened));
  syscall(SYS_close, opened);
  return reply;
}

// The note is made after `loans_epoch`, so the owner service would not keep such a file.
bool is_born_since_arrival(int directory, const char* name) {
  const KeptErrno kept;
  struct statx file{};
  struct statx note{};
  return syscall(SYS_statx, directory, name, AT_SYMLINK_NOFOLLOW, STATX_BTIME, &file) == 0 &&
         (file.stx_mask & STATX_BTIME) != 0 &&
         syscall(SYS_statx, AT_FDCWD, local::loan_note_prefix, 0, STATX_MTIME, &note) == 0 &&
         std::pair(file.stx_btime.tv_sec, file.stx_btime.tv_nsec) >=
             std::pair(note.stx_mtime.tv_sec, note.stx_mtime.tv_nsec);
}

}  // namespace

std::optional<int> remove_lent_input(int directory, const char* name, std::optional<int> flags) {
  const keeper::OwnerReply reply =
      ask_about_input(keeper::OwnerCall::remove_input, directory, name, flags);
  // A twin may make no socket, and its own call only seems to succeed. A rank's gets the same
  // error.
  if (reply == 0 || reply == -EPERM) return std::nullopt;
  if (reply > 0) return 0;
  // Another user's process cannot reach the service, nor can one that has no free descriptors.
  if (is_born_since_arrival(directory, name)) return std::nullopt;
  errno = static_cast<int>(-reply);
  return -1;
}

void note_link_in_input(int directory, const char* name) {
  ask_about_input(keeper::OwnerCall::note_own_link, directory, name);
}

bool is_noted_link_in_input(int directory, const char* name) {
  return ask_about_input(keeper::OwnerCall::is_own_link, directory, name) > 0;
}

}  // namespace ferry::image
