// Until the file "stop" exists, every rank prints numbered lines on both streams, each in two
// writes, and notes every SIGUSR1. Rank 0 copies its input to "input.copy", slowly.
// The argument is the length of a line's filling.
#include <fcntl.h>
#include <mpi.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static volatile sig_atomic_t signals;

static void count_signal(int number) {
  (void)number;
  ++signals;
}

static int copy_some_input(int copy) {
  char bytes[97];
  const ssize_t count = read(STDIN_FILENO, bytes, sizeof bytes);
  if (count < 0 || write(copy, bytes, count) != count) abort();
  return count > 0;
}

int main(int count, char** arguments) {
  const int filling = count > 1 ? atoi(arguments[1]) : 1;
  signal(SIGUSR1, count_signal);
  int rank;
  MPI_Init(&count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int copy = rank == 0 ? creat("input.copy", 0600) : -1;

  long line = 0;
  for (int noted = 0; access("stop", F_OK) != 0; ++line) {
    for (int fd = 1; fd <= 2; ++fd) dprintf(fd, "%d line %ld ", rank, line);
    usleep(2000);
    for (int fd = 1; fd <= 2; ++fd) dprintf(fd, "%0*d\n", filling, rank);
    while (noted < signals) dprintf(1, "%d signal %d\n", rank, ++noted);
    struct pollfd input = {STDIN_FILENO, POLLIN};
    if (rank == 0 && poll(&input, 1, 0) > 0) copy_some_input(copy);
  }
  while (rank == 0 && copy_some_input(copy)) continue;
  for (int fd = 1; fd <= 2; ++fd) dprintf(fd, "%d end %ld\n", rank, line);
  MPI_Finalize();
}
