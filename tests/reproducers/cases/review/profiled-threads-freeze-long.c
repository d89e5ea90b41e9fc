#include <pthread.h>
#include <signal.h>
#include <time.h>

#include "job.h"

static void sample(int number) {}

static void* work(void* unused) {
  timer_t timer;
  struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGPROF};
  event._sigev_un._tid = gettid();
  if (timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer) != 0) abort();
  timer_settime(timer, 0, &(struct itimerspec){{0, 10000000}, {0, 10000000}}, NULL);
  for (;;) pause();
  return NULL;
}

int main(void) {
  begin();
  signal(SIGPROF, sample);
  pthread_t thread;
  for (int i = 0; i < 224; i++) pthread_create(&thread, NULL, work, NULL);
  sleep(1);
  ready();
  double longest = 0;
  for (double before = MPI_Wtime(), now; go_on(); before = now)
    if ((now = MPI_Wtime()) - before > longest) longest = now - before;
  if (longest < 2)
    printf("rank %d: no long pause\n", rank);
  else
    printf("rank %d: a pause of %.1f s\n", rank, longest);
  return MPI_Finalize();
}
