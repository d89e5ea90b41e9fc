// Preloaded, it makes the time of day seem to be stepped all the time: each reading of the coarse
// clock is a nanosecond further ahead.
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* now) {
  static _Atomic long steps;
  const int result = syscall(SYS_clock_gettime, clock, now);
  if (result != 0 || clock != CLOCK_REALTIME_COARSE) return result;
  const long nanoseconds = now->tv_nsec + ++steps;
  now->tv_sec += nanoseconds / 1000000000;
  now->tv_nsec = nanoseconds % 1000000000;
  return 0;
}
