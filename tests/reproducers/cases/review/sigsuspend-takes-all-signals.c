#include <pthread.h>
#include <signal.h>

#include "job.h"

static volatile sig_atomic_t last, sum;

static void note(int number, siginfo_t* info, void* context) {
  last = info->si_int;
  usleep(50000);  // so that all three have been sent
}

// The signal is blocked outside sigsuspend, so each call lets exactly one in.
static void* work(void* unused) {
  sigset_t none;
  sigemptyset(&none);
  for (;;) {
    sigsuspend(&none);
    sum += last;
  }
  return NULL;
}

int main(void) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, SIGRTMIN);
  sigprocmask(SIG_BLOCK, &set, NULL);
  sigaction(SIGRTMIN, &(struct sigaction){.sa_sigaction = note, .sa_flags = SA_SIGINFO}, NULL);
  begin();
  pthread_t worker;
  pthread_create(&worker, NULL, work, NULL);
  ready();
  idle();
  for (int value = 1; value <= 100; value *= 10)
    sigqueue(getpid(), SIGRTMIN, (union sigval){value});
  sleep(1);
  printf("rank %d: sum %d\n", rank, sum);
  return MPI_Finalize();
}
