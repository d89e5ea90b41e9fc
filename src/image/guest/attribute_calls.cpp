// Preloaded into the program: the C library's ways to change a file without opening it for writing.
// Each notes the file first, because a move may happen between the note and the change.
#include "image/guest/attribute_calls.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/xattr.h>
#include <unistd.h>
#include <utime.h>

#include <cstdarg>
#include <type_traits>

#include "image/guest/kept_errno.h"
#include "image/guest/next.h"
#include "image/guest/notes.h"
#include "image/guest/state.h"

using namespace ferry::image;

namespace {

bool is_ours(const struct stat& status) {
  return status.st_uid == geteuid() || geteuid() == 0;
}

// These tell whether the call will change a file. A needless note could tie a rank to its node.
auto changes_mode_to(mode_t mode) {
  return [mode](const struct stat& status) {
    return is_ours(status) && (status.st_mode & ALLPERMS) != (mode & ALLPERMS);
  };
}

auto changes_size_to(off_t size) {
  return [size](const struct stat& status) { return status.st_size != size; };
}

bool changes_times(const struct stat& status) {
  return is_ours(status);
}

auto changes_owner_to(uid_t user, gid_t group) {
  return [=](const struct stat& status) {
    return is_ours(status) && ((user != static_cast<uid_t>(-1) && user != status.st_uid) ||
                               (group != static_cast<gid_t>(-1) && group != status.st_gid));
  };
}

bool changes_attribute(const struct stat& status) {
  return is_ours(status) || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0;
}

template <class Changes>
constexpr bool changes_rights = std::is_same_v<Changes, decltype(changes_mode_to(0))> ||
                                std::is_same_v<Changes, decltype(changes_owner_to(0, 0))>;

template <class Changes>
void note_if(Changes changes, int descriptor) {
  const KeptErrno kept;
  struct stat status{};
  if (syscall(SYS_fstat, descriptor, &status) != 0 || !changes(status)) return;
  if (S_ISDIR(status.st_mode) && changes_rights<Changes>) note_rights_of_directory(descriptor);
  if (!S_ISREG(status.st_mode)) return;
  if (Path path; locate(descriptor, path)) note_original(AT_FDCWD, path.c_str(), false);
  note_open(descriptor);
}

template <class Changes>
void note_if(Changes changes, int directory, const char* name, int flags = 0) {
  if ((flags & AT_EMPTY_PATH) != 0 && (name == nullptr || *name == '\0'))
    return note_if(changes, directory);
  const KeptErrno kept;
  const int follow = (flags & AT_SYMLINK_NOFOLLOW) != 0 ? O_NOFOLLOW : 0;
  const long descriptor = syscall(SYS_openat, directory, name, O_PATH | O_CLOEXEC | follow);
  if (descriptor < 0) return;
  note_if(changes, static_cast<int>(descriptor));
  syscall(SYS_close, descriptor);
}

}  // namespace

void ferry::image::before_attribute_change(int descriptor) {
  note_if(changes_attribute, descriptor);
}

void ferry::image::before_attribute_change(const char* name, int flags) {
  note_if(changes_attribute, AT_FDCWD, name, flags);
}

void ferry::image::before_owner_change(int directory, const char* name, int flags, uid_t user,
                                       gid_t group) {
  note_if(changes_owner_to(user, group), directory, name, flags);
}

// `parameters` has a `name`.
#define FERRY_CHANGING_CALL(function, changes, parameters, ...) \
  int function parameters noexcept {                            \
    const FreshPath fresh(name);                                \
    note_if(changes, AT_FDCWD, name);                           \
    return FERRY_NEXT(function)(name, __VA_ARGS__);             \
  }

// Likewise, for a call that does not follow a symbolic link.
#define FERRY_CHANGING_LINK_CALL(function, changes, parameters, ...) \
  int function parameters noexcept {                                 \
    const FreshPath fresh(name);                                     \
    note_if(changes, AT_FDCWD, name, AT_SYMLINK_NOFOLLOW);           \
    return FERRY_NEXT(function)(name, __VA_ARGS__);                  \
  }

#pragma GCC visibility push(default)
extern "C" {

FERRY_CHANGING_CALL(chmod, changes_mode_to(mode), (const char* name, mode_t mode), mode)
FERRY_CHANGING_CALL(truncate, changes_size_to(size), (const char* name, off_t size), size)
FERRY_CHANGING_CALL(truncate64, changes_size_to(size), (const char* name, off64_t size), size)
FERRY_CHANGING_CALL(utime, changes_times, (const char* name, const utimbuf* times), times)
FERRY_CHANGING_CALL(utimes, changes_times, (const char* name, const timeval times[2]), times)
FERRY_CHANGING_CALL(removexattr, changes_attribute, (const char* name, const char* key), key)
FERRY_CHANGING_LINK_CALL(lchmod, changes_mode_to(mode), (const char* name, mode_t mode), mode)
FERRY_CHANGING_LINK_CALL(lutimes, changes_times, (const char* name, const timeval times[2]), times)
FERRY_CHANGING_LINK_CALL(lremovexattr, changes_attribute, (const char* name, const char* key), key)

int fchmodat(int directory, const char* name, mode_t mode, int flags) noexcept {
  const FreshPath fresh(directory, name);
  note_if(changes_mode_to(mode), directory, name, flags);
  return FERRY_NEXT(fchmodat)(directory, name, mode, flags);
}

int utimensat(int directory, const char* name, const timespec times[2], int flags) noexcept {
  const FreshPath fresh(directory, name);
  note_if(changes_times, directory, name, flags);
  return FERRY_NEXT(utimensat)(directory, name, times, flags);
}

int futimesat(int directory, const char* name, const timeval times[2]) noexcept {
  const FreshPath fresh(directory, name);
  note_if(changes_times, directory, name, AT_EMPTY_PATH);
  return FERRY_NEXT(futimesat)(directory, name, times);
}

int fremovexattr(int descriptor, const char* key) noexcept {
  note_if(changes_attribute, descriptor);
  return FERRY_NEXT(fremovexattr)(descriptor, key);
}

int futimes(int descriptor, const timeval times[2]) noexcept {
  note_if(changes_times, descriptor);
  return FERRY_NEXT(futimes)(descriptor, times);
}

int fchmod(int descriptor, mode_t mode) noexcept {
  note_if(changes_mode_to(mode), descriptor);
  return FERRY_NEXT(fchmod)(descriptor, mode);
}

// chattr's two requests. The kernel ignores the upper half of the number.
int ioctl(int descriptor, unsigned long request, ...) noexcept {
  va_list rest;
  va_start(rest, request);
  void* const argument = va_arg(rest, void*);
  va_end(rest);
  const auto number = static_cast<unsigned>(request);
  if (number == FS_IOC_SETFLAGS || number == FS_IOC_FSSETXATTR) note_if(is_ours, descriptor);
  return FERRY_NEXT(ioctl)(descriptor, request, argument);
}

int futimens(int descriptor, const timespec times[2]) noexcept {
  note_if(changes_times, descriptor);
  return FERRY_NEXT(futimens)(descriptor, times);
}
}
#pragma GCC visibility pop
