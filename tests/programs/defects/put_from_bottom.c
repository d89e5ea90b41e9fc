// MPI_BOTTOM and absolute addresses, in one-sided calls and in messages.
#include "defect.h"

int main(void) {
  begin();
  EACH_COUNT(count) {
    int *exposed = zeros(count), *fetched = zeros(count), *received = zeros(count);
    MPI_Datatype source = located_at(own_values(count), count);
    MPI_Win window = window_on(exposed, count);
    MPI_Win_fence(0, window);
    MPI_Put(MPI_BOTTOM, 1, source, right, 0, count, MPI_INT, window);
    MPI_Win_fence(0, window);
    MPI_Get(MPI_BOTTOM, 1, located_at(fetched, count), right, 0, count, MPI_INT, window);
    MPI_Win_fence(0, window);
    MPI_Win_free(&window);
    EXPECT(holds(exposed, count, 1, left) && holds(fetched, count, 1, rank));
    MPI_Sendrecv(MPI_BOTTOM, 1, source, right, 0, MPI_BOTTOM, 1, located_at(received, count), left,
                 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    EXPECT(holds(received, count, 1, left));
  }
  return end();
}
