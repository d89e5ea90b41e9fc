#include <signal.h>

#include "job.h"

static int got;

static void count(int number) {
  __atomic_add_fetch(&got, 1, __ATOMIC_SEQ_CST);
}

int main(void) {
  signal(SIGRTMIN, count);
  begin();
  int own = getpid(), pids[4], sent = 0, all[4], failed = 0;
  MPI_Allgather(&own, 1, MPI_INT, pids, 1, MPI_INT, MPI_COMM_WORLD);
  ready();
  for (; access(stop_file, F_OK) != 0; usleep(1000))
    kill(pids[rank ^ 1], SIGRTMIN) == 0 ? sent++ : failed++;
  MPI_Allgather(&sent, 1, MPI_INT, all, 1, MPI_INT, MPI_COMM_WORLD);
  sleep(1);
  printf("rank %d: %d lost, %d failed\n", rank, all[rank ^ 1] - got, failed);
  return MPI_Finalize();
}
