// Rank 1 writes a file on its node's disk by a raw system call, and looks for it after the drain.
#include <sys/syscall.h>

#include "job.h"

int main(void) {
  begin();
  if (rank == 1) syscall(SYS_close, syscall(SYS_open, "disk/restart", O_WRONLY | O_CREAT, 0644));
  ready();
  idle();
  if (rank == 1) puts(access("disk/restart", F_OK) == 0 ? "found" : "missing");
  return MPI_Finalize();
}
