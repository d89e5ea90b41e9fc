#include <errno.h>
#include <linux/membarrier.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "job.h"

int main(void) {
  begin();
  syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED_SYNC_CORE, 0, 0);
  const int tool = memfd_create("tool", 0);
  dprintf(tool, "#!/bin/true\n");
  ready();
  idle();
  const int barrier =
      syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED_SYNC_CORE, 0, 0) ? errno : 0;
  int status;
  if (fork() == 0) fexecve(tool, (char*[]){"tool", NULL}, environ), _exit(errno);
  wait(&status);
  printf("rank %d: membarrier: %s; exec: %s\n", rank, strerror(barrier),
         strerror(WEXITSTATUS(status)));
  return MPI_Finalize();
}
