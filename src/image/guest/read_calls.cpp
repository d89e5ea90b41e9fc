// Preloaded into the program: the calls by which it reads /proc/PID/stat. The line is known by its
// form and not by its descriptor, which may have been opened before a move, or by another process.
#undef _FORTIFY_SOURCE  // whose headers define some of these
#include <fcntl.h>
#include <linux/magic.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <cstdarg>
#include <cstdio>
#include <cstring>

#include "image/guest/kept_errno.h"
#include "image/guest/next.h"
#include "image/keeper/process_stat.h"

using namespace ferry::image;

extern "C" {
int __underflow(FILE* stream);
int __isoc99_vfscanf(FILE* stream, const char* format, va_list arguments);
int __isoc23_vfscanf(FILE* stream, const char* format, va_list arguments);
}

namespace {

int descriptor_of(int descriptor) {
  return descriptor;
}

int descriptor_of(FILE* stream) {
  return fileno_unlocked(stream);
}

// psutil takes an id that is not its thread group's for no process at all.
void show_parent_as_process(std::span<char> status) {
  const std::string_view text(status.data(), status.size());
  if (!text.starts_with("Name:\tferry-keeper\n")) return;
  static_assert(keeper::shown_parent == 2);
  const std::size_t ids = text.find("\nTgid:\t1\n");
  if (ids != text.npos && text.find("\nPid:\t2\n") != text.npos) status[text.find('1', ids)] = '2';
}

bool is_in_proc(auto source) {
  const KeptErrno kept;
  struct statfs disk{};
  syscall(SYS_fstatfs, descriptor_of(source), &disk);
  return disk.f_type == PROC_SUPER_MAGIC;
}

// Returns the new size of what has been read.
template <class Size>
Size translated(auto source, void* buffer, Size size) {
  if (size <= 0) return size;
  const std::span text(static_cast<char*>(buffer), size);
  show_parent_as_process(text);
  const auto line = keeper::parse_stat_line({text.data(), text.size()});
  return line && is_in_proc(source) ? keeper::translate_stat_line(text, *line) : size;
}

char* translated_line(FILE* stream, char* line) {
  if (line != nullptr) line[translated(stream, line, std::strlen(line))] = '\0';
  return line;
}

size_t translated_items(FILE* stream, void* buffer, size_t item_bytes, size_t count) {
  return item_bytes == 1 ? translated(stream, buffer, count) : count;
}

bool is_empty(const FILE* stream) {
  return stream->_IO_read_ptr >= stream->_IO_read_end;
}

void translate_buffer(FILE* stream) {
  char* const start = stream->_IO_read_base;
  stream->_IO_read_end = start + translated(stream, start, stream->_IO_read_end - start);
}

void unlock_stream(void* stream) {
  funlockfile(static_cast<FILE*>(stream));
}

// The thread may be cancelled as it reads.
void fill_and_translate_buffer(FILE* stream) {
  flockfile(stream);
  pthread_cleanup_push(unlock_stream, stream);
  if (is_empty(stream) && __underflow(stream) != EOF) translate_buffer(stream);
  pthread_cleanup_pop(1);
}

// Calls that take a line in pieces get it from the stream's buffer, so that is filled first.
// Nothing may wait for a file server.
void fill_buffer_from_proc(FILE* stream) {
  constexpr unsigned proc_block_bytes = 1024;
  const bool is_unbuffered = stream->_IO_buf_end - stream->_IO_buf_base == 1;
  if (!is_empty(stream) || is_unbuffered) return;
  const KeptErrno kept;
  struct statx status{};
  syscall(SYS_statx, descriptor_of(stream), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status);
  if (status.stx_blksize == proc_block_bytes && is_in_proc(stream))
    fill_and_translate_buffer(stream);
}

}  // namespace

#define FERRY_FSCANF(standard)                                                       \
  int __##standard##_fscanf(FILE* stream, const char* format, ...) {                 \
    fill_buffer_from_proc(stream);                                                   \
    va_list arguments;                                                               \
    va_start(arguments, format);                                                     \
    const int count = FERRY_NEXT(__##standard##_vfscanf)(stream, format, arguments); \
    va_end(arguments);                                                               \
    return count;                                                                    \
  }

#define FERRY_PREAD_CALLS(size)                                                                  \
  ssize_t pread##size(int file, void* buffer, size_t room, off_t offset) {                       \
    return translated(file, buffer, FERRY_NEXT(pread##size)(file, buffer, room, offset));        \
  }                                                                                              \
  ssize_t __pread##size##_chk(int file, void* buffer, size_t room, off_t offset, size_t bound) { \
    return translated(file, buffer,                                                              \
                      FERRY_NEXT(__pread##size##_chk)(file, buffer, room, offset, bound));       \
  }

#pragma GCC visibility push(default)
extern "C" {

FERRY_PREAD_CALLS()
FERRY_PREAD_CALLS(64)
FERRY_FSCANF(isoc99)
FERRY_FSCANF(isoc23)

ssize_t read(int file, void* buffer, size_t room) {
  return translated(file, buffer, FERRY_NEXT(read)(file, buffer, room));
}

ssize_t __read_chk(int file, void* buffer, size_t room, size_t bound) {
  return translated(file, buffer, FERRY_NEXT(__read_chk)(file, buffer, room, bound));
}

size_t fread(void* buffer, size_t item_bytes, size_t count, FILE* stream) {
  return translated_items(stream, buffer, item_bytes,
                          FERRY_NEXT(fread)(buffer, item_bytes, count, stream));
}

size_t __fread_chk(void* buffer, size_t bound, size_t item_bytes, size_t count, FILE* stream) {
  return translated_items(stream, buffer, item_bytes,
                          FERRY_NEXT(__fread_chk)(buffer, bound, item_bytes, count, stream));
}

char* fgets(char* line, int room, FILE* stream) {
  return translated_line(stream, FERRY_NEXT(fgets)(line, room, stream));
}

char* __fgets_chk(char* line, size_t bound, int room, FILE* stream) {
  return translated_line(stream, FERRY_NEXT(__fgets_chk)(line, bound, room, stream));
}

int __uflow(FILE* stream) {
  const int character = FERRY_NEXT(__uflow)(stream);
  if (character != EOF) translate_buffer(stream);
  return character;
}

int fgetc(FILE* stream) {
  fill_buffer_from_proc(stream);
  return FERRY_NEXT(fgetc)(stream);
}

int getc(FILE* stream) {
  fill_buffer_from_proc(stream);
  return FERRY_NEXT(getc)(stream);
}

size_t fread_unlocked(void* buffer, size_t item_bytes, size_t count, FILE* stream) {
  return translated_items(stream, buffer, item_bytes,
                          FERRY_NEXT(fread_unlocked)(buffer, item_bytes, count, stream));
}

char* fgets_unlocked(char* line, int room, FILE* stream) {
  return translated_line(stream, FERRY_NEXT(fgets_unlocked)(line, room, stream));
}

ssize_t __getdelim(char** line, size_t* room, int end, FILE* stream) {
  const ssize_t size = FERRY_NEXT(__getdelim)(line, room, end, stream);
  if (size <= 0) return size;
  const ssize_t new_size = translated(stream, *line, size);
  (*line)[new_size] = '\0';
  return new_size;
}

ssize_t getdelim(char** line, size_t* room, int end, FILE* stream) {
  return __getdelim(line, room, end, stream);
}
}
#pragma GCC visibility pop
