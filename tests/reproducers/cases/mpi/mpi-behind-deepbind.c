// A module, which a host loads.
#include "job.h"

int run(void) {
  begin();
  printf("%d ranks\n", ranks);
  return MPI_Finalize();
}
