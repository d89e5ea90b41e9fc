// Each rank attaches many pieces to a window, while its neighbour writes to the earlier ones.
#include "expect.h"

enum { pieces = 200, ints_apart = 2048 };

int main(void) {
  begin(MPI_THREAD_SINGLE);
  const int left = (rank + size - 1) % size, right = (rank + 1) % size;
  MPI_Win window;
  MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  int* memory = calloc(pieces * ints_apart, sizeof(int));
  int* highest = &memory[(pieces - 1) * ints_apart];
  MPI_Aint own, target;
  MPI_Win_attach(window, highest, sizeof(int));
  MPI_Get_address(highest, &own);
  MPI_Sendrecv(&own, 1, MPI_AINT, left, 0, &target, 1, MPI_AINT, right, 0, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
  MPI_Win_lock_all(0, window);
  const int one = 1;
  for (int piece = 0; piece < pieces - 1; ++piece) {
    MPI_Win_attach(window, &memory[piece * ints_apart], sizeof(int));
    MPI_Accumulate(&one, 1, MPI_INT, right, target, 1, MPI_INT, MPI_SUM, window);
    MPI_Win_flush(right, window);
  }
  MPI_Win_unlock_all(window);
  MPI_Barrier(MPI_COMM_WORLD);
  EXPECT(*highest == pieces - 1);
  for (int piece = 0; piece < pieces; ++piece) MPI_Win_detach(window, &memory[piece * ints_apart]);
  MPI_Win_free(&window);
  return end();
}
