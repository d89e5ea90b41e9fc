// Rank 1 frees a block twice. Its handler of SIGABRT aborts the job, as many libraries' do.
#include <mpi.h>
#include <signal.h>
#include <stdlib.h>

void* volatile blocks[3];

static void abort_job(int number) {
  MPI_Abort(MPI_COMM_WORLD, 59);
}

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  signal(SIGABRT, abort_job);
  if (rank == 1) {
    for (int i = 0; i < 3; ++i) blocks[i] = malloc(5000);
    free(blocks[0]);
    free(blocks[0]);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
