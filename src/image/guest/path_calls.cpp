// Preloaded into the program: the C library's remaining functions that take a path. They need
// only a FreshPath.
#undef _FORTIFY_SOURCE  // whose headers define some of these
#include <dirent.h>
#include <glob.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cstdlib>

#include "image/guest/lookups.h"
#include "image/guest/next.h"
#include "image/guest/state.h"

using ferry::image::FreshPath;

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

// The answer describes the node, so the name gets no note.
#define FERRY_FILE_SYSTEM_CALL(function)                             \
  int function(const char* name, struct function* status) noexcept { \
    ferry::image::revalidate_if_needed(AT_FDCWD, name);              \
    return FERRY_NEXT(function)(name, status);                       \
  }

// Revalidates the path up to the first wildcard. glob opens the directories below that, which
// revalidates them.
#define FERRY_GLOB(size)                                                               \
  int glob##size(const char* name, int flags, int (*on_error)(const char*, int),       \
                 glob##size##_t* found) noexcept {                                     \
    const FreshPath fresh(name);                                                       \
    if (name != nullptr) ferry::image::note_pattern(name);                             \
    return FERRY_NEXT_VERSION(glob##size, "GLIBC_2.27")(name, flags, on_error, found); \
  }

#pragma GCC visibility push(default)
extern "C" {

using Name = const char*;

// clang-format off
FERRY_PATH_CALL(int, chdir, (Name name) noexcept, name)
FERRY_PATH_CALL(int, mknod, (Name name, mode_t mode, dev_t device) noexcept, name, mode, device)
FERRY_PATH_CALL(DIR*, opendir, (Name name), name)
FERRY_PATH_CALL(char*, canonicalize_file_name, (Name name) noexcept, name)
FERRY_PATH_CALL(char*, __realpath_chk, (Name name, char* room, size_t size) noexcept, name, room, size)
FERRY_PATH_CALL(ssize_t, readlink, (Name name, char* room, size_t size) noexcept, name, room, size)
FERRY_PATH_CALL(ssize_t, __readlink_chk, (Name name, char* room, size_t size, size_t bound) noexcept, name, room, size, bound)
FERRY_PATH_CALL(ssize_t, listxattr, (Name name, char* room, size_t size) noexcept, name, room, size)
FERRY_PATH_CALL(ssize_t, llistxattr, (Name name, char* room, size_t size) noexcept, name, room, size)
FERRY_PATH_CALL_AT(ssize_t, __readlinkat_chk, (int directory, Name name, char* room, size_t size, size_t bound) noexcept, room, size, bound)
FERRY_PATH_CALL_AT(ssize_t, readlinkat, (int directory, Name name, char* room, size_t size) noexcept, room, size)
// clang-format on

FERRY_FILE_SYSTEM_CALL(statfs)
FERRY_FILE_SYSTEM_CALL(statfs64)
FERRY_FILE_SYSTEM_CALL(statvfs)
FERRY_FILE_SYSTEM_CALL(statvfs64)

FERRY_GLOB()
FERRY_GLOB(64)

char* realpath(Name name, char* room) noexcept {
  const FreshPath fresh(name);
  return FERRY_NEXT_VERSION(realpath, "GLIBC_2.3")(name, room);
}
}
#pragma GCC visibility pop
