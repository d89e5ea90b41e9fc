// Two ranks on one node. Rank 0 makes a System V semaphore and sends its id to rank 1, which uses
// it.
#include <sys/sem.h>

#include "job.h"

int main(void) {
  begin();
  int id = rank == 0 ? semget(IPC_PRIVATE, 1, 0600) : -1;
  MPI_Bcast(&id, 1, MPI_INT, 0, MPI_COMM_WORLD);
  struct sembuf up = {.sem_op = 1};
  semop(id, &up, 1);
  ready();
  idle();
  semop(id, &up, 1);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) printf("the count is %d\n", semctl(id, 0, GETVAL));
  return MPI_Finalize();
}
