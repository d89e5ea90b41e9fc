# NO DRAIN: an MPI program without threads is built with -fsanitize=thread.
# Rule: it ends with 0, as under mpirun.
mpicc.openmpi -fsanitize=thread -o program -xc - <<<'#include <mpi.h>
  #include <stdio.h>
  int main(void) { MPI_Init(0, 0); MPI_Barrier(MPI_COMM_WORLD); puts("done"); return MPI_Finalize(); }' || skip "needs libtsan"
launch 2 -n 2 ./program
must_be_right done done
