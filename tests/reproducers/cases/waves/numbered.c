// numbered MIB: the ranks poll MPI, and count the real-time signals that come with a lower number
// than an earlier one. A line of input ends the job.
#include <fcntl.h>
#include <mpi.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static volatile int highest, taken, late;

static void on_signal(int signal, siginfo_t* details, void* context) {
  taken++;
  if (details->si_value.sival_int <= highest) late++;
  if (details->si_value.sival_int > highest) highest = details->si_value.sival_int;
}

int main(int argc, char** argv) {
  int rank, found, ends = 0;
  sigset_t numbered;
  sigemptyset(&numbered);
  sigaddset(&numbered, SIGRTMIN + 2);
  sigaction(SIGRTMIN + 2, &(struct sigaction){.sa_sigaction = on_signal, .sa_flags = SA_SIGINFO},
            NULL);
  sigprocmask(SIG_BLOCK, &numbered, NULL);  // so that no other thread takes them
  MPI_Init(&argc, &argv);
  sigprocmask(SIG_UNBLOCK, &numbered, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const size_t count = (size_t)atoi(argv[1]) << 17;
  volatile double* state = malloc(count * sizeof *state);
  for (size_t i = 0; i < count; i++) state[i] = i * 0.37 + rank;
  close(open("log", O_WRONLY | O_CREAT, 0644));
  for (size_t step = 0; !ends; step++) {
    for (int i = 0; i < 1000; i++)
      MPI_Iprobe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    if (rank == 0 && step == 10) puts("ready"), fflush(stdout);
    ends = rank == 0 && poll(&(struct pollfd){0, POLLIN}, 1, 0) > 0;
    MPI_Bcast(&ends, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  printf("rank %d: %d late, %d taken, up to %d\n", rank, late, taken, highest);
  MPI_Finalize();
}
