# MUST NOT HARM: a rank locks a file at a FUSE server, maps it, and closes the descriptor. The mapping keeps the lock.
# Rule: the rank still has the lock after a drain, which may succeed or exit 1.
need bindfs
mkdir server served
echo data >server/lock
set_up_node() { bindfs --multithreaded --enable-lock-forwarding server served; }
start_own_nodes
mpicc.openmpi -D_GNU_SOURCE -I"$CASES" -o program -xc - <<<'#include "job.h"
#include <sys/file.h>
#include <sys/mman.h>
int main(void) {
  begin();
  int file = open("served/lock", O_RDONLY);
  flock(file, LOCK_SH);
  mmap(0, 4096, PROT_READ, MAP_SHARED, file, 0);
  close(file);
  ready();
  idle();
  system("flock -n server/lock echo free || echo held");
  MPI_Finalize();
}'
ACCEPT_FUSE=()
start -n 1 ./program
drain 0
finish
must_not_harm held
