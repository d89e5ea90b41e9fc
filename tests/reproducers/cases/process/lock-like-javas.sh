# MUST MOVE: a rank locks a file of its own, maps it and closes the descriptor, as Java does by default.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
mkdir hsperfdata_user
mpicc.openmpi -D_GNU_SOURCE -I"$CASES" -o program -xc - <<<'#include "job.h"
#include <sys/file.h>
#include <sys/mman.h>
int main(void) {
  begin();
  const int file = open("hsperfdata_user/1", O_RDWR | O_CREAT, 0600);
  if (flock(file, LOCK_EX) != 0 || ftruncate(file, 4096) != 0) abort();
  mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  close(file);
  ready();
  idle();
  return MPI_Finalize();
}' || fail "set-up: the case's program does not build"
start -n 1 ./program
drain 0
finish
((DRAIN_STATUS == 0)) || grep -q UsePerfData "$DRAINS" || fail "set-up: the refusal does not name Java's option"
must_move
