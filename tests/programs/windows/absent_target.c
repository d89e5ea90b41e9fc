// Rank 0 makes no MPI call while rank 1 uses its window, which is the program's own memory. So each
// call is an order. The file "stop" ends the job.
#include <unistd.h>

#include "../channels/expect.h"

enum { words = 300000 };  // several pieces

static struct {
  volatile long has_ended;
  long rounds;
  long field[words];
} memory;

static void take_round(MPI_Win window, long round) {
  static long field[words];
  long one = 1, before;
  for (int at = 0; at < words; at++) field[at] = round + at;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
  MPI_Put(field, words, MPI_LONG, 0, 2, words, MPI_LONG, window);
  MPI_Win_flush(0, window);
  MPI_Accumulate(field, words, MPI_LONG, 0, 2, words, MPI_LONG, MPI_SUM, window);
  MPI_Win_unlock(0, window);
  MPI_Win_lock_all(0, window);
  MPI_Get(field, words, MPI_LONG, 0, 2, words, MPI_LONG, window);
  MPI_Fetch_and_op(&one, &before, MPI_LONG, 0, 1, MPI_SUM, window);
  MPI_Win_unlock_all(window);
  EXPECT(before == round);
  for (int at = 0; at < words; at++) EXPECT(field[at] == 2 * (round + at));
}

static void use_window(MPI_Win window) {
  for (long round = 0; access("stop", F_OK) != 0; round++) {
    take_round(window, round);
    printf("round %ld\n", round);
    usleep(10000);
  }
  long one = 1;
  MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
  MPI_Put(&one, 1, MPI_LONG, 0, 0, 1, MPI_LONG, window);
  MPI_Win_unlock(0, window);
}

int main(void) {
  begin(MPI_THREAD_SINGLE);
  MPI_Win window;
  MPI_Win_create(&memory, sizeof memory, sizeof(long), MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  if (rank == 1) use_window(window);
  while (rank == 0 && !memory.has_ended) usleep(1000);
  MPI_Win_free(&window);
  return end();
}
