// uneven SECONDS [PHASE_SECONDS]: steps of CPU work and a global sum, until the file "stop" exists.
// With phases the work is uneven, as under a land mask, and falls on other ranks in each phase.
// Rank 0 prints when each step ended.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static double seconds_on(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return (double)now.tv_sec + (double)now.tv_nsec * 1e-9;
}

static void work(double seconds) {
  const double end = seconds_on(CLOCK_THREAD_CPUTIME_ID) + seconds;
  while (seconds_on(CLOCK_THREAD_CPUTIME_ID) < end) {
    for (volatile int i = 0; i < 5000; i++) continue;
  }
}

// By turns: all alike, one rank with most of the work, a slope, and next to no work.
static double share_of(int rank, int size, int phase) {
  const int place = (rank + phase / 4) % size;
  const double shares[] = {1, place == 0 ? 2 : 0.2, (place + 1.0) / size, 0.02};
  return shares[phase % 4];
}

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  int rank;
  int size;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const double step_seconds = strtod(arguments[1], NULL);
  const double phase_seconds = count > 2 ? strtod(arguments[2], NULL) : 0;
  const double began = MPI_Wtime();
  for (int phase = 0; phase >= 0;) {
    work(step_seconds * share_of(rank, size, phase));
    int next = 0;
    if (rank == 0 && phase_seconds > 0) next = 1 + (int)((MPI_Wtime() - began) / phase_seconds);
    if (rank == 0 && access("stop", F_OK) == 0) next = -1;
    MPI_Allreduce(&next, &phase, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("%.6f\n", seconds_on(CLOCK_REALTIME));
  }
  return MPI_Finalize();
}
