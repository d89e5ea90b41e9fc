#include <signal.h>
#include <sys/resource.h>
#include <time.h>

#include "job.h"

static volatile sig_atomic_t warnings;

static double seconds_on(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

// The kernel judges the limit by its clock of ticks, which may run ahead of the exact one.
static void count(int number) {
  enum { tick_clock = -8 };
  static int second = 2;
  const double exact = seconds_on(CLOCK_PROCESS_CPUTIME_ID);
  const int is_due = exact > second - 0.1 || seconds_on(tick_clock) > second - 0.1;
  warnings += is_due && exact < second + 0.5 ? second++ < 5 : 100;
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
