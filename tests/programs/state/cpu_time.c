// The resources used so far are not forgotten, in any of the ways to ask for them.
#include <sys/resource.h>
#include <sys/times.h>
#include <sys/wait.h>

#include "state.h"

enum { ways = 9 };

static void ask(double* used) {
  struct rusage usage;
  struct tms ticks;
  CHECK(getrusage(RUSAGE_SELF, &usage) == 0);
  times(&ticks);
  used[0] = seconds_on(CLOCK_PROCESS_CPUTIME_ID);
  used[1] = seconds_on(CLOCK_THREAD_CPUTIME_ID);
  used[2] = (double)usage.ru_utime.tv_sec + (double)usage.ru_utime.tv_usec * 1e-6;
  used[3] = (double)(ticks.tms_utime + ticks.tms_stime);
  used[4] = (double)clock();
  used[5] = (double)usage.ru_minflt;
  used[6] = (double)usage.ru_maxrss;
  used[7] = (double)(ticks.tms_cutime + ticks.tms_cstime);
  CHECK(getrusage(RUSAGE_CHILDREN, &usage) == 0);
  used[8] = (double)usage.ru_minflt;
}

// A child's own clock starts at zero.
static void work_in_child(void) {
  int status;
  const double of_parent = seconds_on(CLOCK_PROCESS_CPUTIME_ID);
  if (fork() == 0) {
    CHECK(seconds_on(CLOCK_PROCESS_CPUTIME_ID) < of_parent / 2);
    while (seconds_on(CLOCK_THREAD_CPUTIME_ID) < 0.05) continue;
    _exit(0);
  }
  CHECK(wait(&status) > 0 && status == 0);
}

static void touch_and_free(size_t bytes) {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE;
  CHECK(munmap(mmap(NULL, bytes, PROT_READ | PROT_WRITE, flags, -1, 0), bytes) == 0);
}

int main(void) {
  begin();
  double before[ways], after[ways];
  while (seconds_on(CLOCK_THREAD_CPUTIME_ID) < 0.3) continue;
  work_in_child();
  touch_and_free(64 << 20);
  ask(before);
  be_moved();

  ask(after);
  for (int i = 0; i < ways; i++) CHECK(after[i] >= before[i]);
  work_in_child();
  return pass();
}
