// Preloaded into the program: the C library's ways to open, link, rename and remove a file. They
// note what it writes on file servers. The library does not call its own exported names, so every
// variant must be wrapped.
#undef _FORTIFY_SOURCE  // with it, the headers define some of these functions
#include <fcntl.h>
#include <linux/openat2.h>
#include <stdio_ext.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <tuple>

#include "image/files/exclusive_mark.h"
#include "image/guest/coordination.h"
#include "image/guest/descriptors_of_file.h"
#include "image/guest/forbidden_copies.h"
#include "image/guest/kept_errno.h"
#include "image/guest/next.h"
#include "image/guest/notes.h"
#include "image/guest/process_calls.h"
#include "image/guest/state.h"

using namespace ferry::image;

namespace {

void note_opened(int descriptor, const char* name, int flags) {
  drop_outdated_pages(descriptor);
  note_use(descriptor, name);
  if (in_mpi_file_open) note_mpi_file(descriptor);
  if ((flags & O_ACCMODE) != O_RDONLY) note_open_for_write(descriptor, flags);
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
  for_each_descriptor_of(id_of(status), [](int descriptor) { mark_tmpfile(descriptor, true); });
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
int opening(int directory, const char* name, int flags, Open open) {
  const FreshPath fresh(directory, name);
  if (forbids_open(directory, name, flags)) return -1;
  const int descriptor = (flags & (O_TMPFILE | O_PATH)) == O_TMPFILE
                             ? opening_tmpfile((flags & O_EXCL) != 0, open, close)
                             : open();
  if (descriptor < 0) return open_file_of_other_process(name, flags, directory);
  note_opened(descriptor, name, flags);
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
  const int exclusive = std::strchr(mode, 'x') != nullptr ? O_EXCL : 0;
  const int creating = *mode != 'r' ? O_CREAT : 0;
  if (forbids_open(AT_FDCWD, name, flags_of(mode) | exclusive | creating)) return nullptr;
  FILE* const stream = open();
  if (stream != nullptr) note_opened(fileno(stream), name, flags_of(mode));
  return stream;
}

FILE* or_file_of_other_process(FILE* stream, const char* name, const char* mode) {
  const int copy =
      stream == nullptr ? open_file_of_other_process(name, flags_of(mode) | O_CLOEXEC) : -1;
  return copy < 0 ? stream : fdopen(copy, mode);
}

void note_closing_stream(FILE* stream) {
  const KeptErrno kept;
  note_close(fileno(stream), __fpending(stream) > 0);
}

template <class Make>
int making_temporary(const char* pattern, Make make) {
  return opening(AT_FDCWD, pattern, O_RDWR | O_CREAT | O_EXCL, make);
}

bool takes_mode(int flags) {
  return (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
}

template <class Remove>
int removing(int directory, const char* name, Remove remove) {
  const FreshPath fresh(directory, name);
  if (forbids_removal(directory, name)) return -1;
  const int result = remove();
  if (result == 0) forget_name(directory, name);
  return result;
}

template <class Rename>
int renaming(int old_directory, const char* old_name, int directory, const char* name,
             Rename rename) {
  const FreshPath fresh(directory, name);
  return removing(old_directory, old_name, [&] {
    return forbids_new_name(directory, name) || forbids_removal(directory, name) ? -1 : rename();
  });
}

}  // namespace

#define FERRY_OPEN(name, parameters, at, ...)                                                    \
  int name parameters {                                                                          \
    va_list rest;                                                                                \
    va_start(rest, flags);                                                                       \
    const mode_t mode = takes_mode(flags) ? va_arg(rest, mode_t) : 0;                            \
    va_end(rest);                                                                                \
    return opening(at, path, flags, [&] { return FERRY_NEXT(name)(__VA_ARGS__, flags, mode); }); \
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
    return opening_stream(path, mode, [&] {                                                        \
      return or_file_of_other_process(FERRY_NEXT(fopen##size)(path, mode), path, mode);            \
    });                                                                                            \
  }                                                                                                \
  FILE* freopen##size(const char* path, const char* mode, FILE* stream) {                          \
    return opening_stream(path, mode,                                                              \
                          [&] { return FERRY_NEXT(freopen##size)(path, mode, stream); });          \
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

// This is of glibc 2.43. Under an older one it is hidden: see rank/mpi/absent_calls.h.
int openat2(int directory, const char* path, const open_how* how, std::size_t size) {
  const auto open = [&] { return FERRY_NEXT(openat2)(directory, path, how, size); };
  if (path == nullptr || how == nullptr || size < sizeof *how) return open();
  const std::size_t root = (how->resolve & RESOLVE_IN_ROOT) != 0 ? std::strspn(path, "/") : 0;
  return opening(directory, path + root, static_cast<int>(how->flags), open);
}

int fclose(FILE* stream) {
  note_closing_stream(stream);
  return FERRY_NEXT(fclose)(stream);
}

int link(const char* old_name, const char* name) noexcept {
  const FreshPath fresh_old(old_name);
  const FreshPath fresh(name);
  if (forbids_link(AT_FDCWD, old_name, 0) || forbids_new_name(AT_FDCWD, name)) return -1;
  return FERRY_NEXT(link)(old_name, name);
}

int linkat(int old_directory, const char* old_name, int directory, const char* name,
           int flags) noexcept {
  const FreshPath fresh_old(old_directory, old_name);
  const FreshPath fresh(directory, name);
  if (forbids_link(old_directory, old_name, flags) || forbids_new_name(directory, name)) return -1;
  return naming(old_directory, old_name, flags, [&] {
    return FERRY_NEXT(linkat)(old_directory, old_name, directory, name, flags);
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
    return renaming(old_directory, old_name, directory, name, rename);
  const FreshPath fresh_old(old_directory, old_name);
  const FreshPath fresh(directory, name);
  return forbids_removal(old_directory, old_name) || forbids_removal(directory, name) ? -1
                                                                                      : rename();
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
