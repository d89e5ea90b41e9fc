// Rank 1 aborts. One handler of atexit needs a second to write the result, and the next never
// returns.
#include "job.h"

static void write_result(void) {
  sleep(1);
  FILE* file = fopen("result", "w");
  fputs("42", file);
  fclose(file);
}

static void hang(void) {
  for (;;) pause();
}

int main(void) {
  begin();
  if (rank == 1) {
    atexit(hang);
    atexit(write_result);
    MPI_Abort(MPI_COMM_WORLD, 7);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
