// A fork of rank 1 takes 200 MiB, and ends at once.
#include <sys/mman.h>
#include <sys/wait.h>

#include "job.h"

int main(void) {
  begin();
  if (rank == 1 && fork() == 0) {
    mmap(NULL, 200 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1,
         0);
    _exit(0);
  }
  wait(NULL);
  ready();
  idle();
  printf("rank %d is done\n", rank);
  return MPI_Finalize();
}
