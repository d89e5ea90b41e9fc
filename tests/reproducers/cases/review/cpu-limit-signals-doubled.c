#include <signal.h>
#include <sys/resource.h>
#include <time.h>

#include "job.h"

static volatile sig_atomic_t warnings;

// The kernel counts in ticks, so the signal of second 5 may come before the clock shows 4.8.
static void count(int number) {
  static int second = 2;
  const int is_in_time = (clock() + CLOCKS_PER_SEC / 2) / CLOCKS_PER_SEC == second;
  warnings += is_in_time ? second++ < 5 : 100;
}

static void work_until(double seconds) {
  while (clock() < seconds * CLOCKS_PER_SEC) continue;
}

int main(void) {
  signal(SIGXCPU, count);
  setrlimit(RLIMIT_CPU, &(struct rlimit){2, 100});
  begin();
  work_until(0.4);
  ready();
  idle();
  work_until(4.8);
  printf("rank %d: %d warnings\n", rank, warnings);
  return MPI_Finalize();
}
