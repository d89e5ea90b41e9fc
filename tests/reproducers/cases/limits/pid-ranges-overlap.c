// Preloaded into ferry: shows it a pid_max of 32,768. Since Linux 6.14 a new namespace has
// 4,194,304.
#include <linux/fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int open(const char* path, int flags, int mode) {
  if (strcmp(path, "/proc/sys/kernel/pid_max") == 0) path = SMALL_PID_MAX;
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
