# NO DRAIN: a program prints a banner before MPI_Init. Later it prints why it gives up, and calls MPI_Abort. BANNER=0 leaves the banner out; BANNER=2 flushes it.
# Rule: as under mpirun, every complete line is printed.
mpicc.openmpi -O2 -DBANNER="${BANNER:-1}" -o program -xc - <<<'#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
  int main(void) { int rank;
    if (BANNER) printf("model version %d\n", 3);
    if (BANNER == 2) fflush(stdout);
    MPI_Init(0, 0); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) { printf("ERROR: the mesh has a negative volume\n"); MPI_Abort(MPI_COMM_WORLD, 3); }
    MPI_Barrier(MPI_COMM_WORLD); return MPI_Finalize(); }' || fail "set-up: the program does not build"
launch 2 -n 2 ./program
((JOB_STATUS == 3)) || fail "the job ended with $JOB_STATUS"
grep -q "negative volume" "$OUT" || fail "the error message is lost; the output has $(wc -l <"$OUT") lines"
[[ ${BANNER:-1} == 0 || $(grep -c "model version" "$OUT") == 2 ]] || fail "a banner is lost"
ok
