#include <signal.h>
#include <time.h>

#include "job.h"

int main(void) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, SIGRTMIN);
  sigprocmask(SIG_BLOCK, &set, NULL);
  begin();
  for (int i = 0; i < 2; i++) {
    timer_t timer;
    struct sigevent event = {.sigev_notify = i ? SIGEV_THREAD_ID : SIGEV_SIGNAL,
                             .sigev_signo = SIGRTMIN};
    event._sigev_un._tid = gettid();
    if (timer_create(CLOCK_MONOTONIC, &event, &timer) != 0) abort();
    timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1000000}, NULL);
  }
  ready();
  idle();
  int count = 0;
  while (sigtimedwait(&set, NULL, &(struct timespec){0}) > 0) count++;
  printf("rank %d: %d signals\n", rank, count);
  return MPI_Finalize();
}
