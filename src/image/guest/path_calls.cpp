// Preloaded into the program: the C library's remaining functions that take a path. They need
// only a FreshPath.
#undef _FORTIFY_SOURCE  // whose headers define some of these
#include <dirent.h>
#include <glob.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/time.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>
#include <utime.h>

#include <cstdlib>

#include "image/guest/forbidden_copies.h"
#include "image/guest/local_notes.h"
#include "image/guest/next.h"
#include "image/guest/notes.h"
#include "image/guest/process_calls.h"
#include "image/guest/state.h"

using ferry::image::FreshPath;

namespace {

// Whoever may write a file may set both of its times to the present.
int error_of_new_times(const timespec* times) {
  const auto both_are = [&](long word) {
    return times[0].tv_nsec == word && times[1].tv_nsec == word;
  };
  if (times == nullptr || both_are(UTIME_NOW)) return EACCES;
  return both_are(UTIME_OMIT) ? 0 : EPERM;
}

}  // namespace

// `parameters` has a `name`.
#define FERRY_PATH_CALL(Result, function, parameters, ...) \
  Result function parameters {                             \
    const FreshPath fresh(name);                           \
    return FERRY_NEXT(function)(__VA_ARGS__);              \
  }

// `parameters` has a `name` and a `directory`.
#define FERRY_PATH_CALL_AT(Result, function, parameters, ...)  \
  Result function parameters {                                 \
    const FreshPath fresh(directory, name);                    \
    return FERRY_NEXT(function)(directory, name, __VA_ARGS__); \
  }

#define FERRY_MAKING_CALL(function, parameters, at, ...)                                      \
  int function parameters {                                                                   \
    const FreshPath fresh(at, name);                                                          \
    return ferry::image::forbids_new_name(at, name) ? -1 : FERRY_NEXT(function)(__VA_ARGS__); \
  }

// For a call that may fail with `error` on another user's file.
#define FERRY_CHANGING_CALL(function, parameters, at, at_flags, error, ...)                       \
  int function parameters {                                                                       \
    const FreshPath fresh(at, name);                                                              \
    if (ferry::image::forbids_change({at, name, ((at_flags) & AT_SYMLINK_NOFOLLOW) == 0}, error)) \
      return -1;                                                                                  \
    return FERRY_NEXT(function)(__VA_ARGS__);                                                     \
  }

// After a move glob lists through the wrappers, which revalidate each directory and keep its order.
#define FERRY_GLOB(size)                                                                         \
  int glob##size(const char* name, int flags, int (*on_error)(const char*, int),                 \
                 glob##size##_t* found) noexcept {                                               \
    const FreshPath fresh(name);                                                                 \
    const auto next = FERRY_NEXT_VERSION(glob##size, "GLIBC_2.27");                              \
    if (ferry::image::move_count() == 0 || found == nullptr || (flags & GLOB_ALTDIRFUNC) != 0)   \
      return next(name, flags, on_error, found);                                                 \
    found->gl_opendir = [](const char* path) -> void* { return opendir(path); };                 \
    found->gl_readdir = [](void* listing) { return readdir##size(static_cast<DIR*>(listing)); }; \
    found->gl_closedir = [](void* listing) { closedir(static_cast<DIR*>(listing)); };            \
    found->gl_stat = stat##size;                                                                 \
    found->gl_lstat = lstat##size;                                                               \
    const int result = next(name, flags | GLOB_ALTDIRFUNC, on_error, found);                     \
    found->gl_flags &= ~GLOB_ALTDIRFUNC;                                                         \
    return result;                                                                               \
  }

#pragma GCC visibility push(default)
extern "C" {

using Name = const char*;

int access(Name name, int mode) noexcept {
  const FreshPath fresh(name);
  if (ferry::image::forbids_change({.name = name}, (mode & W_OK) != 0 ? EACCES : 0)) return -1;
  const int result = FERRY_NEXT(access)(name, mode);
  if (result == 0 || !ferry::image::owner_of_other_process(name)) return result;
  return FERRY_NEXT(access)(ferry::image::own_process_directory, mode);
}

ssize_t readlink(Name name, char* room, size_t size) noexcept {
  const FreshPath fresh(name);
  const ssize_t result = FERRY_NEXT(readlink)(name, room, size);
  if (result < 0) ferry::image::forbid_entry_of_other_process(name);
  return result;
}

int chdir(Name name) noexcept {
  const FreshPath fresh(name);
  ferry::image::note_way_into(name);
  return FERRY_NEXT(chdir)(name);
}

// clang-format off
FERRY_CHANGING_CALL(eaccess, (Name name, int mode) noexcept, AT_FDCWD, 0, (mode & W_OK) != 0 ? EACCES : 0, name, mode)
FERRY_CHANGING_CALL(euidaccess, (Name name, int mode) noexcept, AT_FDCWD, 0, (mode & W_OK) != 0 ? EACCES : 0, name, mode)
FERRY_CHANGING_CALL(faccessat, (int directory, Name name, int mode, int flags) noexcept, directory, flags, (mode & W_OK) != 0 ? EACCES : 0, directory, name, mode, flags)
FERRY_MAKING_CALL(mknod, (Name name, mode_t mode, dev_t device) noexcept, AT_FDCWD, name, mode, device)
FERRY_PATH_CALL(char*, canonicalize_file_name, (Name name) noexcept, name)
FERRY_PATH_CALL(char*, __realpath_chk, (Name name, char* room, size_t size) noexcept, name, room, size)
FERRY_PATH_CALL(ssize_t, __readlink_chk, (Name name, char* room, size_t size, size_t bound) noexcept, name, room, size, bound)
FERRY_PATH_CALL(ssize_t, listxattr, (Name name, char* room, size_t size) noexcept, name, room, size)
FERRY_PATH_CALL(ssize_t, llistxattr, (Name name, char* room, size_t size) noexcept, name, room, size)
FERRY_PATH_CALL_AT(ssize_t, __readlinkat_chk, (int directory, Name name, char* room, size_t size, size_t bound) noexcept, room, size, bound)
FERRY_PATH_CALL_AT(ssize_t, readlinkat, (int directory, Name name, char* room, size_t size) noexcept, room, size)
FERRY_MAKING_CALL(mkdir, (Name name, mode_t mode) noexcept, AT_FDCWD, name, mode)
FERRY_MAKING_CALL(mkfifo, (Name name, mode_t mode) noexcept, AT_FDCWD, name, mode)
FERRY_CHANGING_CALL(chmod, (Name name, mode_t mode) noexcept, AT_FDCWD, 0, EPERM, name, mode)
FERRY_CHANGING_CALL(lchmod, (Name name, mode_t mode) noexcept, AT_FDCWD, AT_SYMLINK_NOFOLLOW, EPERM, name, mode)
FERRY_CHANGING_CALL(truncate, (Name name, off_t size) noexcept, AT_FDCWD, 0, EACCES, name, size)
FERRY_CHANGING_CALL(truncate64, (Name name, off64_t size) noexcept, AT_FDCWD, 0, EACCES, name, size)
FERRY_CHANGING_CALL(utime, (Name name, const utimbuf* times) noexcept, AT_FDCWD, 0, times == nullptr ? EACCES : EPERM, name, times)
FERRY_CHANGING_CALL(utimes, (Name name, const timeval times[2]) noexcept, AT_FDCWD, 0, times == nullptr ? EACCES : EPERM, name, times)
FERRY_CHANGING_CALL(lutimes, (Name name, const timeval times[2]) noexcept, AT_FDCWD, AT_SYMLINK_NOFOLLOW, times == nullptr ? EACCES : EPERM, name, times)
FERRY_CHANGING_CALL(removexattr, (Name name, Name key) noexcept, AT_FDCWD, 0, EACCES, name, key)
FERRY_CHANGING_CALL(lremovexattr, (Name name, Name key) noexcept, AT_FDCWD, AT_SYMLINK_NOFOLLOW, EACCES, name, key)
FERRY_PATH_CALL(int, statfs, (Name name, struct statfs* status) noexcept, name, status)
FERRY_PATH_CALL(int, statfs64, (Name name, struct statfs64* status) noexcept, name, status)
FERRY_PATH_CALL(int, statvfs, (Name name, struct statvfs* status) noexcept, name, status)
FERRY_PATH_CALL(int, statvfs64, (Name name, struct statvfs64* status) noexcept, name, status)
FERRY_MAKING_CALL(symlink, (Name target, Name name) noexcept, AT_FDCWD, target, name)
FERRY_MAKING_CALL(mkdirat, (int directory, Name name, mode_t mode) noexcept, directory, directory, name, mode)
FERRY_MAKING_CALL(mkfifoat, (int directory, Name name, mode_t mode) noexcept, directory, directory, name, mode)
FERRY_CHANGING_CALL(fchmodat, (int directory, Name name, mode_t mode, int flags) noexcept, directory, flags, EPERM, directory, name, mode, flags)
FERRY_CHANGING_CALL(utimensat, (int directory, Name name, const timespec times[2], int flags) noexcept, directory, flags, error_of_new_times(times), directory, name, times, flags)
FERRY_CHANGING_CALL(futimesat, (int directory, Name name, const timeval times[2]) noexcept, directory, 0, times == nullptr ? EACCES : EPERM, directory, name, times)
FERRY_MAKING_CALL(symlinkat, (Name target, int directory, Name name) noexcept, directory, target, directory, name)
// clang-format on

FERRY_GLOB()
FERRY_GLOB(64)

DIR* opendir(Name name) {
  const FreshPath fresh(name);
  DIR* const listing = FERRY_NEXT(opendir)(name);
  if (listing != nullptr) ferry::image::note_use(dirfd(listing), nullptr);
  if (listing == nullptr) ferry::image::forbid_entry_of_other_process(name);
  return listing;
}

char* realpath(Name name, char* room) noexcept {
  const FreshPath fresh(name);
  return FERRY_NEXT_VERSION(realpath, "GLIBC_2.3")(name, room);
}
}
#pragma GCC visibility pop
