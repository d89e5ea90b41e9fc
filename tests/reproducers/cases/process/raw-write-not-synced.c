// Rank 1 writes a file on the file server by a raw system call.
#include <sys/syscall.h>

#include "job.h"

int main(void) {
  begin();
  if (rank == 1) {
    const int file = syscall(SYS_open, "shared/closed", O_WRONLY | O_CREAT, 0644);
    if (write(file, "history\n", 8) != 8 || syscall(SYS_close, file) != 0) abort();
  }
  ready();
  idle();
  return MPI_Finalize();
}
