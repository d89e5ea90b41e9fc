// Prints each SIGUSR1, and each SIGRTMIN with its value, until the file "stop" appears.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  sigset_t awaited;
  sigemptyset(&awaited);
  sigaddset(&awaited, SIGUSR1);
  sigaddset(&awaited, SIGRTMIN);
  sigprocmask(SIG_BLOCK, &awaited, NULL);
  MPI_Init(&argc, &argv);
  setlinebuf(stdout);
  for (int stop = 0, number = 0; !stop || number > 0;) {
    stop = access("stop", F_OK) == 0;
    siginfo_t details;
    number = sigtimedwait(&awaited, &details, &(struct timespec){0, 10000000});
    if (number == SIGUSR1) puts("SIGUSR1");
    if (number == SIGRTMIN) printf("SIGRTMIN %d\n", details.si_value.sival_int);
  }
  return MPI_Finalize();
}
