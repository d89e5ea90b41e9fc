# MUST MOVE: rank 1 silences itself by close(1) after MPI_Init, and goes on printing. HOW=null uses /dev/null instead; HOW=shell has a wrapper do `>&-`.
# Rule: as under mpirun, what it prints goes nowhere.
mpicc.openmpi -O2 -o program -xc - <<<'#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
  int main(int count, char** words) { int rank, stop = 0, after = 0;
    MPI_Init(0, 0); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 1 && *words[1] == 99) close(1);
    if (rank == 1 && *words[1] == 110) dup2(open("/dev/null", O_WRONLY), 1);
    for (int step = 0; after < 50; ++step, after += stop) {
      if (rank == 0) stop = access("stop", F_OK) == 0;
      MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
      if (rank == 1) printf("step %d is over, and all is well with the model\n", step);
      if (rank == 0 && step == 20) fclose(fopen("ready", "w"));
      usleep(10000);
    }
    if (rank == 0) puts("done");
    return MPI_Finalize(); }' || fail "set-up: the program does not build"
job=(-n 2 sh -c '[ $0$OMPI_COMM_WORLD_RANK = shell1 ] && exec >&-; exec ./program $0' "${HOW:-close}")
if [[ -n ${MPIRUN:-} ]]; then touch stop; under_mpirun "${job[@]}"; must_be_right done; fi
start "${job[@]}"
drain 1
drain 0
finish
must_move done
