// On two nodes, each rank exchanges numbers with all of the other node until the file `pause`
// exists. One more step follows once `go` exists, and the last rank says when it has ended that.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { peers = 9 };

static void exchange(int rank, int step) {
  const int first = rank < peers ? peers : 0;
  int received[peers];
  MPI_Request requests[2 * peers];
  for (int i = 0; i < peers; i++)
    MPI_Irecv(&received[i], 1, MPI_INT, first + i, 0, MPI_COMM_WORLD, &requests[i]);
  for (int i = 0; i < peers; i++)
    MPI_Isend(&step, 1, MPI_INT, first + i, 0, MPI_COMM_WORLD, &requests[peers + i]);
  MPI_Waitall(2 * peers, requests, MPI_STATUSES_IGNORE);
  for (int i = 0; i < peers; i++) {
    if (received[i] != step) MPI_Abort(MPI_COMM_WORLD, 2);
  }
}

int main(void) {
  int rank, step = 0;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int pauses = 0; !pauses; step++) {
    exchange(rank, step);
    pauses = rank == 0 && access("pause", F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &pauses, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  puts("paused"), fflush(stdout);
  while (access("go", F_OK) != 0) usleep(1000);
  exchange(rank, step);
  if (rank == 2 * peers - 1) puts("the last rank has its messages"), fflush(stdout);
  return MPI_Finalize();
}
