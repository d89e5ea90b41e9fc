// At the end rank 0 sends zeros, and rank 1 adds up what it gets.
#include "job.h"

int main(void) {
  static char zeros[16384];
  begin();
  ready();
  idle();
  MPI_Bcast(zeros, sizeof zeros, MPI_CHAR, 0, MPI_COMM_WORLD);
  int sum = 0;
  for (size_t i = 0; i < sizeof zeros; i++) sum += zeros[i];
  if (rank == 1) printf("sum %d\n", sum);
  return MPI_Finalize();
}
