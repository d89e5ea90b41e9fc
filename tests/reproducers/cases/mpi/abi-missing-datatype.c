// Tries an optional datatype, as a library does that probes for it.
#include "job.h"

int main(void) {
  begin();
  char *base, own[16] = {0};
  MPI_Win window;
  MPI_Win_allocate(sizeof own, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  MPI_Win_fence(0, window);
  MPI_Accumulate(own, 1, MPI_INTEGER16, 1 - rank, 0, 1, MPI_INTEGER16, MPI_SUM, window);
  MPI_Win_fence(0, window);
  MPI_Win_free(&window);
  puts("returned");
  return MPI_Finalize();
}
