// The main thread waits for a timer's signal a thousand times a second, beside idle workers that do
// not block it. Linux gives each to the main thread.
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/time.h>

#include "job.h"

static __thread int is_main;
static atomic_int strays;

static void on_alarm(int signal) {
  strays += !is_main;
}

static void* rest(void* unused) {
  for (;;) pause();
  return NULL;
}

int main(void) {
  begin();
  is_main = 1;
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = on_alarm}, NULL);
  pthread_t worker;
  for (int i = 0; i < 8; i++) pthread_create(&worker, NULL, rest, NULL);
  ready();
  while (rank == 1 && access(stop_file, F_OK) != 0) {
    setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 1000}, NULL);
    usleep(20000);
  }
  idle();
  if (rank == 1) printf("%d alarms went to a worker\n", strays);
  return MPI_Finalize();
}
