// Sleeps and limits on CPU time count by the clock that the program reads.
#include <sys/resource.h>
#include <sys/time.h>

#include "state.h"

static volatile double warned_at;

static double cpu_seconds(void) {
  return seconds_on(CLOCK_PROCESS_CPUTIME_ID);
}

static void note_warning(int number) {
  if (number == SIGXCPU && warned_at == 0) warned_at = cpu_seconds();
}

static void* sleep_until_two(void* is_absolute) {
  struct timespec left = {2, 0};
  const double due = is_absolute ? 2 : cpu_seconds() + 2;
  CHECK(clock_nanosleep(CLOCK_PROCESS_CPUTIME_ID, is_absolute ? TIMER_ABSTIME : 0, &left, &left) ==
        0);
  CHECK(cpu_seconds() >= due && cpu_seconds() < due + 0.9);
  return NULL;
}

int main(void) {
  begin();
  signal(SIGXCPU, note_warning);
  const pthread_t sleepers[] = {start_thread(sleep_until_two, NULL),
                                start_thread(sleep_until_two, "")};
  const int limit = (int)cpu_seconds() + 4;
  while (cpu_seconds() < 1.5) continue;
  struct rusage before, after;
  CHECK(getrusage(RUSAGE_THREAD, &before) == 0);
  be_moved();

  CHECK(getrusage(RUSAGE_THREAD, &after) == 0 && after.ru_minflt >= before.ru_minflt);
  CHECK(!timercmp(&after.ru_stime, &before.ru_stime, <));
  CHECK(setrlimit(RLIMIT_CPU, &(struct rlimit){limit - 1, 1000}) == 0);
  CHECK(setrlimit(RLIMIT_CPU, &(struct rlimit){limit, 1000}) == 0);
  while (warned_at == 0) CHECK(cpu_seconds() < limit + 0.9);
  CHECK(warned_at > limit - 0.5);
  for (int i = 0; i < COUNT(sleepers); i++) join(sleepers[i]);
  return pass();
}
