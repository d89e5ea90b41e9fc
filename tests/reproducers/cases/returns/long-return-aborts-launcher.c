// Preloaded into one command, whose monotonic clock jumps by two minutes once there is a file
// `two-minutes-later`.
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

__attribute__((constructor)) static void spare_children(void) {
  unsetenv("LD_PRELOAD");
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  int (*const next)(clockid_t, struct timespec*) = dlsym(RTLD_NEXT, "clock_gettime");
  const int before = errno;
  const int is_later = clock == CLOCK_MONOTONIC && access("two-minutes-later", F_OK) == 0;
  errno = before;
  const int result = next(clock, time);
  if (result == 0 && is_later) time->tv_sec += 120;
  return result;
}
