// Each rank rewrites 30 MiB twice a second.
#include "job.h"

int main(void) {
  begin();
  rewrite(30);
  ready();
  for (int step = 0; go_on(); step++) {
    usleep(50000);
    if (step % 8 == 0) rewrite(30);
  }
  if (rank == 0) puts("done");
  return MPI_Finalize();
}
