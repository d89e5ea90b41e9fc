// Rank 1 has the id of a System V semaphore from outside the job, and first uses it after the
// drain.
#include <sys/sem.h>

#include "job.h"

int main(void) {
  begin();
  int id = -1;
  if (fscanf(fopen("id", "r"), "%d", &id) != 1) return 1;
  ready();
  idle();
  if (rank == 1) puts(semop(id, &(struct sembuf){.sem_op = 1}, 1) == 0 ? "raised" : "gone");
  return MPI_Finalize();
}
