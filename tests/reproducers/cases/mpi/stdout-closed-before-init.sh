# NO DRAIN: a wrapper silences rank 1 by `>&-`, so descriptor 1 is free at MPI_Init. UNDER=mpich (default) or intel. HOW=null uses /dev/null instead.
# Rule: as under mpiexec, what it prints goes nowhere.
. "$CASES/other_mpis.bash"
MPI=${FERRY_MPIS:-$(dirname "$FERRY")/../mpis}/${UNDER:-mpich}
[[ -f $MPI/include/mpi.h ]] || skip "needs build/mpis, which tests/system/test_other_mpis.py installs, or FERRY_MPIS"
cc -O2 -I"$MPI/include" -o program -xc - -L"$MPI/lib" -Wl,-rpath,"$MPI/lib" -lmpi <<<'#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
  int main(void) { int rank; MPI_Init(0, 0); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 20; ++step) { MPI_Barrier(MPI_COMM_WORLD); usleep(10000);
      if (rank == 1) printf("step %d is over\n", step), fflush(stdout); }
    if (rank == 0) puts("done");
    return MPI_Finalize(); }' || fail "set-up: the program does not build"
job=(-n 2 sh -c 'case $0$PMI_RANK in close1) exec >&-;; null1) exec >/dev/null;; esac; exec ./program' "${HOW:-close}")
if control; then under_its_mpiexec "${job[@]}"; else launch 2 "${job[@]}"; fi
must_be_right done
