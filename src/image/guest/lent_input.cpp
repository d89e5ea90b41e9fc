#include "image/guest/lent_input.h"

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "image/guest/kept_errno.h"
#include "image/guest/note_text.h"
#include "image/guest/owner_calls.h"
#include "image/guest/path_buffer.h"
#include "image/local/loan_names.h"

namespace ferry::image {
namespace {

using keeper::OwnerCall;
using keeper::OwnerReply;

// Gives the file's type, and puts the note of its mount into `text`. Zero if that has none.
mode_t read_note(int directory, const char* name, const PathBuffer& text) {
  struct statx status{};
  if (syscall(SYS_statx, directory, name,
              AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC, STATX_TYPE | STATX_MNT_ID,
              &status) != 0)
    return 0;
  const long size = syscall(
      SYS_readlink, ShortPath().append("{}{}", local::loan_note_prefix, status.stx_mnt_id).c_str(),
      text.data(), PATH_MAX);
  if (size < 0) return 0;
  text[size] = '\0';
  return status.stx_mode & S_IFMT;
}

// Sends `text` with the path's last name, and its directory. `text` gets the reply's data.
OwnerReply ask(keeper::OwnerRequest request, const PathBuffer& text, int directory,
               std::string_view path) {
  const std::string_view last = path.substr(path.rfind('/') + 1);
  const std::size_t note_size = std::strlen(text.data());
  const std::size_t size = note_size + 1 + last.size();
  if (size > PathBuffer::bytes) return -ENAMETOOLONG;
  if (last == "." || last == "..") return -EINVAL;
  text[note_size] = '/';
  last.copy(&text[note_size + 1], last.size());
  const PathBuffer above;
  std::memcpy(&above[path.copy(above.data(), path.size() - last.size())], ".", 2);
  const long opened = syscall(SYS_openat, directory, above.data(), O_PATH | O_CLOEXEC);
  if (opened < 0) return -errno;
  const OwnerReply reply = ask_about_process(request, {text.data(), size}, {text.data(), PATH_MAX},
                                             static_cast<int>(opened));
  syscall(SYS_close, opened);
  return reply;
}

OwnerReply ask_for_removal(int directory, const char* name, std::optional<int> flags) {
  const KeptErrno kept;
  const PathBuffer text;
  const mode_t type = read_note(directory, name, text);
  if (type == 0) return 0;
  std::string_view path(name);
  if (type == S_IFDIR) path = path.substr(0, path.find_last_not_of('/') + 1);
  return ask({OwnerCall::remove_input, 0, flags.value_or(type == S_IFDIR ? AT_REMOVEDIR : 0)}, text,
             directory, path);
}

OwnerReply ask_for_link(Location old, int directory, const char* name) {
  const PathBuffer text;
  const mode_t type = read_note(old.directory, old.name, text);
  if (type == 0 || (type == S_IFLNK && old.follows_link)) return -EXDEV;
  const OwnerReply size = ask({OwnerCall::locate_input}, text, old.directory, old.name);
  if (size <= 0) return -EXDEV;
  text[size] = '\0';
  return ask({OwnerCall::link_input}, text, directory, name);
}

bool sees_input() {
  const KeptErrno kept;
  return syscall(SYS_access, local::loan_note_prefix, F_OK) == 0;
}

}  // namespace

std::optional<int> remove_lent_input(int directory, const char* name, std::optional<int> flags) {
  const OwnerReply reply = sees_input() ? ask_for_removal(directory, name, flags) : 0;
  // A twin may make no socket, and its own call only seems to succeed. A rank's gets the same
  // error.
  if (reply == 0 || reply == -EPERM) return std::nullopt;
  if (reply > 0) return 0;
  errno = static_cast<int>(-reply);
  return -1;
}

int finish_link(int result, int old_directory, const char* old_name, int directory,
                const char* name, int flags) {
  if (result == 0 || errno != EXDEV || !sees_input()) return result;
  const OwnerReply reply =
      ask_for_link({old_directory, old_name, (flags & AT_SYMLINK_FOLLOW) != 0}, directory, name);
  if (reply == 0) return 0;
  errno = static_cast<int>(-reply);
  return -1;
}

}  // namespace ferry::image
