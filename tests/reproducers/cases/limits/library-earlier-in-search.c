// Runs a helper before and after the move.
#include "job.h"

int main(void) {
  begin();
  const int before = WEXITSTATUS(system("./helper"));
  ready();
  idle();
  printf("rank %d: %d, then %d\n", rank, before, WEXITSTATUS(system("./helper")));
  MPI_Finalize();
}
