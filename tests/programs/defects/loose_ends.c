// Rank 0 enters MPI_Finalize while the others still need it: a window, a freed send.
#include <unistd.h>

#include "defect.h"

int main(void) {
  enum { count = 200000 };
  begin();
  int *exposed = own_values(count), *fetched = zeros(count);
  MPI_Win window = window_on(exposed, count);
  MPI_Request request;
  if (rank == 0) {
    MPI_Isend(exposed, count, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
    MPI_Request_free(&request);
    return end();
  }
  usleep(200000);
  if (rank == 1) MPI_Recv(fetched, count, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  EXPECT(rank != 1 || holds(fetched, count, 1, 0));
  MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
  MPI_Get(fetched, count, MPI_INT, 0, 0, count, MPI_INT, window);
  MPI_Win_unlock(0, window);
  EXPECT(holds(fetched, count, 1, 0));
  return end();
}
