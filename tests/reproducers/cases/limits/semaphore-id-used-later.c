// Rank 0 sends the id of a System V semaphore to its neighbour, which first uses it after the
// drain.
#include <sys/sem.h>

#include "job.h"

int main(void) {
  begin();
  int id = rank == 0 ? semget(IPC_PRIVATE, 1, 0600) : -1;
  MPI_Bcast(&id, 1, MPI_INT, 0, MPI_COMM_WORLD);
  ready();
  idle();
  if (rank == 1) puts(semop(id, &(struct sembuf){.sem_op = 1}, 1) == 0 ? "raised" : "gone");
  return MPI_Finalize();
}
