// The CPU time used so far is not forgotten, in any of the ways to ask for it.
#include <sys/resource.h>
#include <sys/times.h>

#include "state.h"

enum { ways = 5 };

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
}

int main(void) {
  begin();
  double before[ways], after[ways];
  while (seconds_on(CLOCK_THREAD_CPUTIME_ID) < 0.3) continue;
  ask(before);
  be_moved();

  ask(after);
  for (int i = 0; i < ways; i++) CHECK(after[i] >= before[i]);
  return pass();
}
