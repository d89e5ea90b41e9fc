// Preloaded into the program: the calls by which it reads /proc/PID/stat. The line is known by its
// form and not by its descriptor, which may have been opened before a move, or by another process.
#undef _FORTIFY_SOURCE  // whose headers define some of these
#include <linux/magic.h>
#include <sys/vfs.h>

#include <cstdio>
#include <cstring>

#include "image/guest/kept_errno.h"
#include "image/guest/next.h"
#include "image/keeper/process_stat.h"

using namespace ferry::image;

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

// Returns the new size of what has been read.
template <class Size>
Size translated(auto source, void* buffer, Size size) {
  if (size <= 0) return size;
  const std::span text(static_cast<char*>(buffer), size);
  show_parent_as_process(text);
  const auto line = keeper::parse_stat_line({text.data(), text.size()});
  if (!line) return size;
  const KeptErrno kept;
  struct statfs disk{};
  syscall(SYS_fstatfs, descriptor_of(source), &disk);
  return disk.f_type == PROC_SUPER_MAGIC ? keeper::translate_stat_line(text, *line) : size;
}

char* translated_line(FILE* stream, char* line) {
  if (line != nullptr) line[translated(stream, line, std::strlen(line))] = '\0';
  return line;
}

size_t translated_items(FILE* stream, void* buffer, size_t item_bytes, size_t count) {
  return item_bytes == 1 ? translated(stream, buffer, count) : count;
}

}  // namespace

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
