// Preloaded into the source's agent: logs its calls that write data out.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int logged(const char* call, long number, int descriptor) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  const int has_path = readlink(link, path, sizeof path - 1) > 0;
  FILE* log = fopen(getenv("SYNC_LOG"), "a");
  fprintf(log, "%s%s%s\n", call, has_path ? " " : "", path);
  fclose(log);
  return syscall(number, descriptor);
}

int fsync(int descriptor) {
  return logged("fsync", SYS_fsync, descriptor);
}
int fdatasync(int descriptor) {
  return logged("fsync", SYS_fdatasync, descriptor);
}
int syncfs(int descriptor) {
  return logged("syncfs", SYS_syncfs, descriptor);
}
void sync(void) {
  logged("sync", SYS_sync, -1);
}
