#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "file_ops.h"

// A third of the calls bypass the C library.
#define CALL(name, ...) (roll(3) == 0 ? syscall(SYS_##name, __VA_ARGS__) : name(__VA_ARGS__))
#define ONE_OF(values) (values)[roll(sizeof(values) / sizeof *(values))]

enum { held_count = 4, page = 4096 };
static struct {
  int file;  // 0 if none
  char* mapping;
} held[held_count];

uint64_t dice;

unsigned roll(unsigned limit) {
  dice = dice * 6364136223846793005u + 1442695040888963407u;
  return (dice >> 33) % limit;
}

uint64_t mix(uint64_t digest, const void* bytes, size_t size) {
  for (size_t i = 0; i < size; ++i) digest = (digest ^ ((const uint8_t*)bytes)[i]) * 0x100000001b3;
  return digest + 1;
}

uint64_t digest_of_file(int file) {
  static char block[1 << 16];
  uint64_t digest = 0;
  ssize_t count;
  for (off_t at = 0; (count = pread(file, block, sizeof block, at)) > 0; at += count)
    digest = mix(digest, block, count);
  return digest;
}

static const char* any_name(void) {
  static const char* const names[] = {"a",   "b",     "c",     "d",       "d",
                                      "e",   "d/a",   "d/b",   "d/e",     "e/a",
                                      "e/d", "d/e/a", "e/d/b", "x y\xff", ".f"};
  return ONE_OF(names);
}

static void report(const char* what, const char* name, long result) {
  printf("%s %s: %s\n", what, name, result < 0 ? strerror(errno) : "ok");
}

// Never a named pipe, which would hold what is written to it only while it is open.
static int open_regular(const char* name, int flags) {
  struct stat status;
  if (stat(name, &status) == 0 && !S_ISREG(status.st_mode)) return errno = EINVAL, -1;
  return CALL(openat, AT_FDCWD, name, flags | O_CLOEXEC, 0666);
}

static long write_some(int file) {
  static const unsigned sizes[] = {1, 9, 9, page, 70000}, places[] = {0, 0, 5, page, 300000};
  static char bytes[70000];
  const unsigned size = ONE_OF(sizes), place = ONE_OF(places);
  memset(bytes, 'a' + roll(26), size);
  return roll(2) ? write(file, bytes, size) : pwrite(file, bytes, size, place);
}

static void write_by_name(const char* name) {
  static const int flags[] = {0, O_APPEND, O_TRUNC, O_EXCL};
  const int file = open_regular(name, O_WRONLY | O_CREAT | ONE_OF(flags));
  struct stat before;
  if (file < 0) return report("open", name, file);
  fstat(file, &before);
  report("write", name, write_some(file));
  // As `cp -p` or rsync leave a file. Only a time that the seed has set is the same in every run.
  if (before.st_mtime < 1000000000 && roll(2))
    futimens(file, (struct timespec[]){before.st_atim, before.st_mtim});
  if (roll(4) == 0) fsync(file);
  close(file);
}

static void read_by_name(const char* name) {
  const int file = open_regular(name, O_RDONLY);
  if (file < 0) return report("open", name, file);
  printf("read %s: %lx\n", name, digest_of_file(file));
  close(file);
}

void operate_by_name(void) {
  static const mode_t modes[] = {0700, 0755, 0770, 0750, 0555, 01777, 0700, 0600};
  const char *name = any_name(), *other = any_name();
  const struct timespec time = {roll(1000000000), roll(1000000000)};
  const struct timespec times[] = {time, time};
  const mode_t mode = ONE_OF(modes);
  const unsigned size = roll(20);
  switch (roll(20)) {
    case 0 ... 4:
      return write_by_name(name);
    case 5:
      return read_by_name(name);
    case 6 ... 8:
      return report("mkdir", name, CALL(mkdirat, AT_FDCWD, name, 0777));
    case 9 ... 10:
      return report("unlink", name, CALL(unlinkat, AT_FDCWD, name, 0));
    case 11:
      return report("rmdir", name, CALL(unlinkat, AT_FDCWD, name, AT_REMOVEDIR));
    case 12 ... 13:
      return report("rename", name, CALL(renameat, AT_FDCWD, name, AT_FDCWD, other));
    case 14:
      return report("link", name, CALL(linkat, AT_FDCWD, name, AT_FDCWD, other, 0));
    case 15:
      if (roll(3) == 0)
        return report("mkfifo", name, CALL(mknodat, AT_FDCWD, name, S_IFIFO | 0600, 0));
      return report("symlink", name, CALL(symlinkat, other, AT_FDCWD, name));
    case 16:
      return report("chmod", name, CALL(fchmodat, AT_FDCWD, name, mode, 0));
    case 17:
      return report("utimensat", name, CALL(utimensat, AT_FDCWD, name, times, AT_SYMLINK_NOFOLLOW));
    case 18:
      if (size < 5) return report("removexattr", name, CALL(lremovexattr, name, "user.mark"));
      return report("setxattr", name, CALL(lsetxattr, name, "user.mark", other, strlen(other), 0));
    default:
      return report("truncate", name, CALL(truncate, name, size * 1000));
  }
}

void operate_on_held_file(bool any_file) {
  static const int flags[] = {0, 0, O_APPEND};
  const unsigned slot = roll(held_count), place = roll(page);
  const int file = held[slot].file;
  char** mapping = &held[slot].mapping;
  struct stat status;
  if (file == 0) {
    const char* name = any_file && roll(4) ? any_name() : roll(2) ? "kept0" : "kept1";
    const int opened = open_regular(name, O_RDWR | O_CREAT | ONE_OF(flags));
    if (opened > 0) held[slot].file = opened;
    return report("hold", name, opened);
  }
  fstat(file, &status);
  switch (roll(8)) {
    case 0:
      if (*mapping) munmap(*mapping, page), *mapping = NULL;
      held[slot].file = 0;
      return report("close", "held", close(file));
    case 1:
      return report("punch", "held",
                    fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 2 * page));
    case 2 ... 3:
      return report("write", "held", write_some(file));
    case 4 ... 6:
      if (any_file && status.st_size >= page) {
        if (!*mapping) *mapping = mmap(NULL, page, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        printf("mapped: %d\n", (*mapping)[place]++);
        // The kernel sets the time at some stores, depending on when it has written the page back.
        futimens(file, NULL);
      }
      return;
    default:
      printf("held: %lx at %ld, %lu names\n", digest_of_file(file), lseek(file, 0, SEEK_CUR),
             status.st_nlink);
  }
}
