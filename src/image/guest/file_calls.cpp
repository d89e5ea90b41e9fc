// Preloaded into the program: the C library's ways to write, make, rename and remove a file, each
// with a note of it. The library does not call its own exported names, so every variant must be
// wrapped.
#undef _FORTIFY_SOURCE  // with it, the headers define some of these functions
#include <fcntl.h>
#include <stdio_ext.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <tuple>

#include "image/files/exclusive_mark.h"
#include "image/guest/coordination.h"
#include "image/guest/descriptors_of_file.h"
#include "image/guest/kept_errno.h"
#include "image/guest/lookups.h"
#include "image/guest/new_names.h"
#include "image/guest/next.h"
#include "image/guest/notes.h"
#include "image/guest/read_files.h"
#include "image/guest/state.h"

using namespace ferry::image;
using ferry::Duration;

namespace {

void note_opened(int descriptor, int flags, Duration before) {
  drop_outdated_pages(descriptor);
  if ((flags & (O_WRONLY | O_TRUNC | O_EXCL | O_PATH)) == 0) note_open_for_read(descriptor);
  if (in_mpi_file_open) note_mpi_file(descriptor);
  if ((flags & (O_ACCMODE | O_TRUNC | O_APPEND | O_EXCL)) == O_RDWR) {
    note_open_for_update(descriptor, before);
  } else if ((flags & O_ACCMODE) != O_RDONLY) {
    note_open_for_write(descriptor, (flags & O_APPEND) != 0);
  } else if ((flags & O_CREAT) != 0) {
    note_open(descriptor);
  }
}

void note_opening(int directory, const char* name, int flags) {
  if ((flags & O_ACCMODE) != O_RDONLY && (flags & O_EXCL) == 0)
    note_original(directory, name, (flags & O_NOFOLLOW) == 0);
}

void note_created(int directory, const char* name, int flags, mode_t mode) {
  if ((flags & O_EXCL) != 0) note_if_temporary(directory, name, mode);
  if ((flags & O_CREAT) != 0) note_lookup(directory, name);
}

// A move before the mark takes the file for one that can be named, so the open is made again.
template <class Open, class Close>
int opening_tmpfile(bool is_exclusive, Open open, Close close) {
  while (true) {
    const OpeningNote note;
    const std::uint64_t moves = move_count();
    const int descriptor = open();
    if (descriptor < 0) return descriptor;
    mark_tmpfile(descriptor, is_exclusive);
    if (!is_exclusive || moves == move_count()) return descriptor;
    close(descriptor);
  }
}

// The kernel lets a file from O_TMPFILE get its first name only once.
template <class Link>
int naming(int directory, const char* name, int flags, Link link) {
  struct stat status{};
  const auto look = [&] {
    const KeptErrno kept;
    return syscall(SYS_newfstatat, directory, name, &status, flags & AT_EMPTY_PATH) == 0;
  };
  const bool is_nameless = flags != 0 && look() && status.st_nlink == 0;
  const int result = link();
  if (result != 0 || !is_nameless || !look()) return result;  // a move changes the numbers
  const KeptErrno kept;
  for_each_descriptor_of(status, [](int descriptor) { mark_tmpfile(descriptor, true); });
  return result;
}

template <class Open>
FILE* opening_tmpfile_stream(Open open) {
  FILE* stream = nullptr;
  opening_tmpfile(
      true, [&] { return (stream = open()) != nullptr ? fileno(stream) : -1; },
      [&](int) { std::ignore = fclose(stream); });
  return stream;
}

template <class Open>
int opening(int directory, const char* name, int flags, Open open, mode_t mode = ACCESSPERMS) {
  const FreshPath fresh(directory, name);
  note_opening(directory, name, flags);
  const Duration before = file_time();
  const int descriptor = (flags & (O_TMPFILE | O_PATH)) == O_TMPFILE
                             ? opening_tmpfile((flags & O_EXCL) != 0, open, close)
                             : open();
  if (descriptor >= 0) note_opened(descriptor, flags, before);
  if (descriptor >= 0) note_created(directory, name, flags, mode);
  return descriptor;
}

// Converts an fopen mode into the flags that note_opened() distinguishes.
int flags_of(const char* mode) {
  if (*mode == 'a') return O_WRONLY | O_APPEND;
  if (*mode != 'r') return O_WRONLY;
  return std::strchr(mode, '+') != nullptr ? O_RDWR : O_RDONLY;
}

template <class Open>
FILE* opening_stream(const char* name, const char* mode, Open open) {
  const FreshPath fresh(name);
  note_opening(AT_FDCWD, name, flags_of(mode));
  const Duration before = file_time();
  FILE* const stream = open();
  if (stream != nullptr) note_opened(fileno(stream), flags_of(mode), before);
  if (stream != nullptr && *mode != 'r') note_lookup(AT_FDCWD, name);
  return stream;
}

void note_closing_stream(FILE* stream) {
  const KeptErrno kept;
  note_close(fileno(stream), __fpending(stream) > 0);
}

// A write through a mapping need not change the file's time, and mprotect may allow it later.
void note_mapping(int flags, int descriptor) {
  if ((flags & (MAP_SHARED | MAP_ANONYMOUS)) != MAP_SHARED) return;
  const KeptErrno kept;
  if ((fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDWR) note_open(descriptor);
}

template <class Make>
int making_temporary(const char* pattern, Make make) {
  return opening(AT_FDCWD, pattern, O_RDWR | O_CREAT | O_EXCL, make, S_IRUSR | S_IWUSR);
}

bool takes_mode(int flags) {
  return (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
}

template <class Remove>
int removing(int directory, const char* name, Remove remove) {
  const FreshPath fresh(directory, name);
  const NotedRemoval removal(directory, name);
  const int result = remove();
  result == 0 ? removal.succeeded() : removal.failed();
  return result;
}

// A rank that tries to make a directory relies on it, even if it is there already. Any other name
// that is taken is not the rank's.
template <class Make>
int making(int directory, const char* name, Make make, mode_t mode = ACCESSPERMS,
           mode_t shared_type = 0) {
  const FreshPath fresh(directory, name);
  if (const mode_t type = type_at(directory, name); type != 0 && type != shared_type) {
    const int result = make();
    if (result == 0) note_name(directory, name);  // somebody has just removed it
    return result;
  }
  note_name(directory, name);
  const int result = make();
  result == 0 ? note_if_temporary(directory, name, mode) : forget_name(directory, name);
  return result;
}

void note_new_name(int old_directory, const char* old_name, int directory, const char* name) {
  const int error = errno;
  struct stat status{};
  const bool exists =
      syscall(SYS_newfstatat, old_directory, old_name, &status, AT_SYMLINK_NOFOLLOW) == 0;
  errno = error;
  if (exists) note_original(directory, name, false);
  if (exists) S_ISDIR(status.st_mode) ? note_tree(directory, name) : note_name(directory, name);
}

// A call that fails must leave no note, since another's file may have the new name.
template <class Rename>
int rename_noted(int old_directory, const char* old_name, int directory, const char* name,
                 unsigned flags, Rename rename) {
  const bool must_fail = rename_must_fail(old_directory, old_name, directory, name, flags);
  const bool is_taken = type_at(directory, name) != 0;
  const bool is_new_note = !must_fail && !(is_taken && has_note(directory, name));
  if (!must_fail) note_new_name(old_directory, old_name, directory, name);
  const int result = rename();
  if (result == 0 && must_fail) note_new_name(directory, name, directory, name);
  if (result != 0 && is_new_note)
    is_taken ? drop_note(directory, name) : forget_name(directory, name);
  return result;
}

template <class Rename>
int renaming(int old_directory, const char* old_name, int directory, const char* name,
             Rename rename, unsigned flags = 0) {
  const FreshPath fresh(directory, name);
  return removing(old_directory, old_name, [&] {
    return rename_noted(old_directory, old_name, directory, name, flags, rename);
  });
}

}  // namespace

#define FERRY_OPEN(name, parameters, at, ...)                                               \
  int name parameters {                                                                     \
    va_list rest;                                                                           \
    va_start(rest, flags);                                                                  \
    const mode_t mode = takes_mode(flags) ? va_arg(rest, mode_t) : 0;                       \
    va_end(rest);                                                                           \
    return opening(                                                                         \
        at, path, flags, [&] { return FERRY_NEXT(name)(__VA_ARGS__, flags, mode); }, mode); \
  }

// Each of these has a variant for large files. Programs built with _FORTIFY_SOURCE call the
// variants that end in _2.
#define FERRY_OPENING_CALLS(size)                                                                  \
  FERRY_OPEN(open##size, (const char* path, int flags, ...), AT_FDCWD, path)                       \
  FERRY_OPEN(openat##size, (int directory, const char* path, int flags, ...), directory,           \
             directory, path)                                                                      \
  int __open##size##_2(const char* path, int flags) {                                              \
    return opening(AT_FDCWD, path, flags,                                                          \
                   [&] { return FERRY_NEXT(__open##size##_2)(path, flags); });                     \
  }                                                                                                \
  int __openat##size##_2(int directory, const char* path, int flags) {                             \
    return opening(directory, path, flags,                                                         \
                   [&] { return FERRY_NEXT(__openat##size##_2)(directory, path, flags); });        \
  }                                                                                                \
  int creat##size(const char* path, mode_t mode) {                                                 \
    return opening(AT_FDCWD, path, O_WRONLY | O_CREAT | O_TRUNC,                                   \
                   [&] { return FERRY_NEXT(creat##size)(path, mode); });                           \
  }                                                                                                \
  FILE* fopen##size(const char* path, const char* mode) {                                          \
    return opening_stream(path, mode, [&] { return FERRY_NEXT(fopen##size)(path, mode); });        \
  }                                                                                                \
  FILE* freopen##size(const char* path, const char* mode, FILE* stream) {                          \
    return opening_stream(path, mode,                                                              \
                          [&] { return FERRY_NEXT(freopen##size)(path, mode, stream); });          \
  }                                                                                                \
  void* mmap##size(void* address, size_t bytes, int protection, int flags, int descriptor,         \
                   off##size##_t offset) noexcept {                                                \
    note_mapping(flags, descriptor);                                                               \
    return FERRY_NEXT(mmap##size)(address, bytes, protection, flags, descriptor, offset);          \
  }                                                                                                \
  FILE* tmpfile##size() {                                                                          \
    return opening_tmpfile_stream([] { return FERRY_NEXT(tmpfile##size)(); });                     \
  }                                                                                                \
  int mkstemp##size(char* pattern) {                                                               \
    return making_temporary(pattern, [&] { return FERRY_NEXT(mkstemp##size)(pattern); });          \
  }                                                                                                \
  int mkstemps##size(char* pattern, int suffix) {                                                  \
    return making_temporary(pattern, [&] { return FERRY_NEXT(mkstemps##size)(pattern, suffix); }); \
  }                                                                                                \
  int mkostemp##size(char* pattern, int flags) {                                                   \
    return making_temporary(pattern, [&] { return FERRY_NEXT(mkostemp##size)(pattern, flags); });  \
  }                                                                                                \
  int mkostemps##size(char* pattern, int suffix, int flags) {                                      \
    return making_temporary(pattern,                                                               \
                            [&] { return FERRY_NEXT(mkostemps##size)(pattern, suffix, flags); });  \
  }

#pragma GCC visibility push(default)
extern "C" {

FERRY_OPENING_CALLS()
FERRY_OPENING_CALLS(64)

int fclose(FILE* stream) {
  note_closing_stream(stream);
  return FERRY_NEXT(fclose)(stream);
}

int mkdir(const char* name, mode_t mode) noexcept {
  return making(AT_FDCWD, name, [&] { return FERRY_NEXT(mkdir)(name, mode); }, mode, S_IFDIR);
}

int mkdirat(int directory, const char* name, mode_t mode) noexcept {
  return making(
      directory, name, [&] { return FERRY_NEXT(mkdirat)(directory, name, mode); }, mode, S_IFDIR);
}

// The C library's would choose the name too late for a note ahead of the call.
char* mkdtemp(char* pattern) noexcept {
  const int error = errno;
  for (int attempt = 0; attempt < TMP_MAX; ++attempt) {
    if (!choose_temporary_name(pattern, attempt == 0)) return nullptr;
    errno = error;
    const auto make = [&] { return FERRY_NEXT(mkdir)(pattern, S_IRWXU); };
    if (making(AT_FDCWD, pattern, make, S_IRWXU) == 0) return pattern;
    if (errno != EEXIST) break;
  }
  return nullptr;
}

int mkfifo(const char* name, mode_t mode) noexcept {
  return making(AT_FDCWD, name, [&] { return FERRY_NEXT(mkfifo)(name, mode); }, mode);
}

int mkfifoat(int directory, const char* name, mode_t mode) noexcept {
  return making(directory, name, [&] { return FERRY_NEXT(mkfifoat)(directory, name, mode); }, mode);
}

int symlink(const char* target, const char* name) noexcept {
  return making(AT_FDCWD, name, [&] { return FERRY_NEXT(symlink)(target, name); });
}

int symlinkat(const char* target, int directory, const char* name) noexcept {
  return making(directory, name, [&] { return FERRY_NEXT(symlinkat)(target, directory, name); });
}

int link(const char* old_name, const char* name) noexcept {
  const FreshPath fresh(old_name);
  return making(AT_FDCWD, name, [&] { return FERRY_NEXT(link)(old_name, name); });
}

int linkat(int old_directory, const char* old_name, int directory, const char* name,
           int flags) noexcept {
  const FreshPath fresh(old_directory, old_name);
  return making(directory, name, [&] {
    return naming(old_directory, old_name, flags, [&] {
      return FERRY_NEXT(linkat)(old_directory, old_name, directory, name, flags);
    });
  });
}

int rename(const char* old_name, const char* name) noexcept {
  return renaming(AT_FDCWD, old_name, AT_FDCWD, name,
                  [&] { return FERRY_NEXT(rename)(old_name, name); });
}

int renameat(int old_directory, const char* old_name, int directory, const char* name) noexcept {
  return renaming(old_directory, old_name, directory, name,
                  [&] { return FERRY_NEXT(renameat)(old_directory, old_name, directory, name); });
}

int renameat2(int old_directory, const char* old_name, int directory, const char* name,
              unsigned flags) noexcept {
  const auto rename = [&] {
    return FERRY_NEXT(renameat2)(old_directory, old_name, directory, name, flags);
  };
  if ((flags & RENAME_EXCHANGE) == 0)
    return renaming(old_directory, old_name, directory, name, rename, flags);
  const FreshPath fresh_old(old_directory, old_name);
  const FreshPath fresh(directory, name);
  return rename_noted(old_directory, old_name, directory, name, flags, [&] {
    return rename_noted(directory, name, old_directory, old_name, flags, rename);
  });
}

int unlink(const char* name) noexcept {
  return removing(AT_FDCWD, name, [&] { return FERRY_NEXT(unlink)(name); });
}

int unlinkat(int directory, const char* name, int flags) noexcept {
  return removing(directory, name, [&] { return FERRY_NEXT(unlinkat)(directory, name, flags); });
}

int remove(const char* name) noexcept {
  return removing(AT_FDCWD, name, [&] { return FERRY_NEXT(remove)(name); });
}

int rmdir(const char* name) noexcept {
  return removing(AT_FDCWD, name, [&] { return FERRY_NEXT(rmdir)(name); });
}
}
#pragma GCC visibility pop
