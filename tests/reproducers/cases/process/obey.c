// Each rank runs the script ./do.N.RANK in ./disk with system(), for N = 1, 2, ..., and then makes
// ./done.N.
#include "job.h"
int main(void) {
  begin();
  ready();
  for (int n = 1; go_on();) {
    char text[100];
    sprintf(text, "go.%d", n);
    int go = access(text, F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &go, 1, MPI_INT, MPI_LAND, MPI_COMM_WORLD);
    if (!go) continue;
    sprintf(text, "do.%d.%d", n, rank);
    if (access(text, F_OK) == 0) {
      sprintf(text, "cd disk && . ../do.%d.%d", n, rank);
      if (system(text) != 0) printf("script %d failed\n", n);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    sprintf(text, "done.%d", n++);
    if (rank == 0) close(creat(text, 0644));
  }
  MPI_Finalize();
}
