# MUST MOVE: a rank locks a file at a FUSE server, maps it, unlocks it and closes it. NOLOCK=1 leaves out the lock.
mkdir server served
echo data >server/lock
set_up_node() { bindfs --multithreaded --enable-lock-forwarding server served; }
start_own_nodes
mpicc.openmpi -D_GNU_SOURCE ${NOLOCK:+-DNOLOCK} -I"$CASES" -o program -xc - <<<'#include "job.h"
#include <sys/file.h>
#include <sys/mman.h>
int main(void) {
  begin();
  int file = open("served/lock", O_RDONLY);
#ifndef NOLOCK
  flock(file, LOCK_SH);
#endif
  mmap(0, 4096, PROT_READ, MAP_PRIVATE, file, 0);
  flock(file, LOCK_UN);
  close(file);
  ready();
  idle();
  MPI_Finalize();
}'
start -n 1 ./program
drain 0
finish
must_move
