#include <signal.h>
#include <time.h>

#include "job.h"

int main(void) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, SIGRTMIN);
  sigprocmask(SIG_BLOCK, &set, NULL);
  begin();
  for (int due = 3; due >= 1; due--) {
    timer_t timer;
    struct sigevent event = {
        .sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN, .sigev_value.sival_int = due};
    if (timer_create(CLOCK_MONOTONIC, &event, &timer) != 0) abort();
    timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = due * 100000000}, NULL);
  }
  usleep(500000);
  ready();
  idle();
  siginfo_t got[3];
  for (int i = 0; i < 3; i++) sigwaitinfo(&set, &got[i]);
  printf("rank %d: %d %d %d\n", rank, got[0].si_int, got[1].si_int, got[2].si_int);
  return MPI_Finalize();
}
