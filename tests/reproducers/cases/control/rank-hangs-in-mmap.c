// When there is a file `remap`, rank 1 replaces a mapping that it has written to. The kernel then
// writes the pages out, and holds the lock on the rank's address space meanwhile.
#include <fcntl.h>
#include <sys/mman.h>

#include "job.h"

int main(void) {
  begin();
  printf("rank %d begins\n", rank);
  char* page = NULL;
  if (rank == 1) {
    const int file = open("view/mapped", O_RDWR | O_CREAT, 0600);
    if (ftruncate(file, 4096) != 0) return 1;
    page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
    *page = 1;
  }
  ready();
  if (rank == 1) {
    while (access("remap", F_OK) != 0) usleep(1000);
    mmap(page, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  }
  idle();
  printf("rank %d ends\n", rank);
  return MPI_Finalize();
}
