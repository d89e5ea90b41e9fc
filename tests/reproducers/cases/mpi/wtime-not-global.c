// Rank 0 has used MPI_Wtime before. It stamps a message, and rank 1 works out its delay.
#include "job.h"

int main(void) {
  begin();
  int *is_global, is_set;
  MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_WTIME_IS_GLOBAL, &is_global, &is_set);
  double sent = 0;
  if (rank == 0) {
    MPI_Wtime();
    sleep(3);
    sent = MPI_Wtime();
  }
  MPI_Bcast(&sent, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
  const double delay = MPI_Wtime() - sent;
  if (rank == 1 && is_set && *is_global && delay < -1)
    printf("global clock, delay %.0f s\n", delay);
  if (rank == 1) puts("done");
  MPI_Finalize();
}
