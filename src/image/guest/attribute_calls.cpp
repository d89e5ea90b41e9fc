// Preloaded into the program: the C library's ways to change a file without opening it for writing.
// Each notes the file first, because a move may happen between the note and the change.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>
#include <utime.h>

#include "image/guest/kept_errno.h"
#include "image/guest/next.h"
#include "image/guest/notes.h"
#include "image/guest/state.h"

using namespace ferry::image;

namespace {

// These tell whether the call will change a file. A needless note could tie a rank to its node.
auto changes_mode_to(mode_t mode) {
  return [mode](const struct stat& status) {
    return status.st_uid == geteuid() && (status.st_mode & ALLPERMS) != (mode & ALLPERMS);
  };
}

auto changes_size_to(off_t size) {
  return [size](const struct stat& status) { return status.st_size != size; };
}

bool changes_times(const struct stat& status) {
  return status.st_uid == geteuid();
}

template <class Changes>
void note_if(Changes changes, int descriptor) {
  const KeptErrno kept;
  struct stat status{};
  if (syscall(SYS_fstat, descriptor, &status) != 0 || !S_ISREG(status.st_mode) || !changes(status))
    return;
  if (Path path; locate(descriptor, path)) note_original(AT_FDCWD, path.c_str(), false);
  note_open(descriptor);
}

template <class Changes>
void note_if(Changes changes, int directory, const char* name, int flags = 0) {
  const KeptErrno kept;
  const int follow = (flags & AT_SYMLINK_NOFOLLOW) != 0 ? O_NOFOLLOW : 0;
  const long descriptor = syscall(SYS_openat, directory, name, O_PATH | O_CLOEXEC | follow);
  if (descriptor < 0) return;
  note_if(changes, static_cast<int>(descriptor));
  syscall(SYS_close, descriptor);
}

}  // namespace

// `parameters` has a `name`.
#define FERRY_CHANGING_CALL(function, changes, parameters, ...) \
  int function parameters noexcept {                            \
    const FreshPath fresh(name);                                \
    note_if(changes, AT_FDCWD, name);                           \
    return FERRY_NEXT(function)(name, __VA_ARGS__);             \
  }

#pragma GCC visibility push(default)
extern "C" {

FERRY_CHANGING_CALL(chmod, changes_mode_to(mode), (const char* name, mode_t mode), mode)
FERRY_CHANGING_CALL(truncate, changes_size_to(size), (const char* name, off_t size), size)
FERRY_CHANGING_CALL(truncate64, changes_size_to(size), (const char* name, off64_t size), size)
FERRY_CHANGING_CALL(utime, changes_times, (const char* name, const utimbuf* times), times)
FERRY_CHANGING_CALL(utimes, changes_times, (const char* name, const timeval times[2]), times)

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

int lutimes(const char* name, const timeval times[2]) noexcept {
  const FreshPath fresh(name);
  note_if(changes_times, AT_FDCWD, name, AT_SYMLINK_NOFOLLOW);
  return FERRY_NEXT(lutimes)(name, times);
}

int fchmod(int descriptor, mode_t mode) noexcept {
  note_if(changes_mode_to(mode), descriptor);
  return FERRY_NEXT(fchmod)(descriptor, mode);
}

int futimens(int descriptor, const timespec times[2]) noexcept {
  note_if(changes_times, descriptor);
  return FERRY_NEXT(futimens)(descriptor, times);
}
}
#pragma GCC visibility pop
