// Preloaded into the program: the C library's remaining functions that take a path. They need
// only a FreshPath.
#undef _FORTIFY_SOURCE  // whose headers define some of these
#include <dirent.h>
#include <glob.h>
#include <sys/stat.h>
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
FERRY_PATH_CALL(int, chown, (Name name, uid_t user, gid_t group) noexcept, name, user, group)
FERRY_PATH_CALL(int, lchown, (Name name, uid_t user, gid_t group) noexcept, name, user, group)
FERRY_PATH_CALL(int, mknod, (Name name, mode_t mode, dev_t device) noexcept, name, mode, device)
FERRY_PATH_CALL(DIR*, opendir, (Name name), name)
FERRY_PATH_CALL(char*, canonicalize_file_name, (Name name) noexcept, name)
FERRY_PATH_CALL(char*, __realpath_chk, (Name name, char* room, size_t size) noexcept, name, room, size)
FERRY_PATH_CALL(ssize_t, readlink, (Name name, char* room, size_t size) noexcept, name, room, size)
FERRY_PATH_CALL_AT(ssize_t, readlinkat, (int directory, Name name, char* room, size_t size) noexcept, room, size)
FERRY_PATH_CALL_AT(int, fchownat, (int directory, Name name, uid_t user, gid_t group, int flags) noexcept, user, group, flags)
// clang-format on

FERRY_GLOB()
FERRY_GLOB(64)

char* realpath(Name name, char* room) noexcept {
  const FreshPath fresh(name);
  return FERRY_NEXT_VERSION(realpath, "GLIBC_2.3")(name, room);
}
}
#pragma GCC visibility pop
