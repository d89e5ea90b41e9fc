// A library below ferry's. It stretches the instant just before or after one call on a path that
// contains "HOLD" until the case says `go`, so that a freeze surely falls into it. It changes
// nothing else.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void hold(const char* path) {
  if (!strstr(path, "HOLD")) return;
  syscall(SYS_mknod, "holding", S_IFREG | 0644, 0);
  while (syscall(SYS_access, "go", F_OK) != 0) usleep(10000);
}

int unlink(const char* path) {
  const int result = syscall(SYS_unlink, path);
  hold(path);
  return result;
}

int mkdir(const char* path, mode_t mode) {
  const int result = syscall(SYS_mkdir, path, mode);
  hold(path);
  return result;
}

char* mkdtemp(char* pattern) {
  char* path = ((char* (*)(char*))dlsym(RTLD_NEXT, "mkdtemp"))(pattern);
  hold(pattern);
  return path;
}

int creat(const char* path, mode_t mode) {
  hold(path);
  return syscall(SYS_creat, path, mode);
}
