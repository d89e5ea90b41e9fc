#include <pthread.h>
#include <signal.h>
#include <time.h>

#include "job.h"

int main(void) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, SIGALRM);
  sigprocmask(SIG_BLOCK, &set, NULL);
  begin();
  timer_t timer;
  if (timer_create(CLOCK_THREAD_CPUTIME_ID, NULL, &timer) != 0) abort();
  timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1000000}, NULL);
  for (sigset_t pending; sigpending(&pending) == 0 && !sigismember(&pending, SIGALRM);) continue;
  pthread_t thread;
  pthread_create(&thread, NULL, (void* (*)(void*))pause, NULL);
  ready();
  idle();
  printf("rank %d: signal %d\n", rank, sigtimedwait(&set, NULL, &(struct timespec){0}));
  return MPI_Finalize();
}
