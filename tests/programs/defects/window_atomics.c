// Accumulates from all ranks at once lose nothing, whatever the datatype.
#include "defect.h"

static void sum_into_gaps(int count) {
  int *exposed = zeros(2 * count), *fetched = zeros(count);
  MPI_Datatype type = every_other(count);
  MPI_Win window = window_on(exposed, 2 * count);
  MPI_Win_fence(0, window);
  MPI_Accumulate(own_values(count), count, MPI_INT, 0, 0, 1, type, MPI_SUM, window);
  MPI_Win_fence(0, window);
  MPI_Get_accumulate(NULL, 0, MPI_INT, fetched, count, MPI_INT, 0, 0, 1, type, MPI_NO_OP, window);
  MPI_Win_fence(0, window);
  MPI_Win_free(&window);
  for (int index = 0; index < count; ++index) {
    EXPECT(fetched[index] == size * value_of(0, index) + size * (size - 1) / 2);
    EXPECT(exposed[2 * index + 1] == 0);
  }
}

static void elect_one_winner(void) {
  const int nobody = 0, candidate = rank + 1;
  int *seat = zeros(1), before, winners;
  MPI_Win window = window_on(seat, 1);
  MPI_Win_lock_all(0, window);
  MPI_Compare_and_swap(&candidate, &nobody, &before, MPI_INT, 0, 0, window);
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  const int won = before == nobody;
  MPI_Allreduce(&won, &winners, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  MPI_Bcast(seat, 1, MPI_INT, 0, MPI_COMM_WORLD);
  EXPECT(winners == 1 && *seat == (won ? candidate : before));
}

static void find_the_largest(void) {
  int* best = zeros(2);
  const int offer[2] = {10 + rank, rank};
  MPI_Win window = window_on(best, 2);
  MPI_Win_fence(0, window);
  MPI_Accumulate(offer, 1, MPI_2INT, 0, 0, 1, MPI_2INT, MPI_MAXLOC, window);
  MPI_Win_fence(0, window);
  MPI_Win_free(&window);
  EXPECT(rank != 0 || (best[0] == 9 + size && best[1] == size - 1));
}

int main(void) {
  begin();
  for (int count = 1; count <= 1000; count *= 10) sum_into_gaps(count);
  elect_one_winner();
  find_the_largest();
  return end();
}
