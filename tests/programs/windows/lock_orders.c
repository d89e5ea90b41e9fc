// Locks that are taken in orders which deadlock or starve under some simple rule. Needs 4 ranks.
#include <unistd.h>

#include "../channels/expect.h"

enum { balance = 1000, transfers = 6 };

static MPI_Win window;

static long read_account(int owner) {
  long value;
  MPI_Get(&value, 1, MPI_LONG, owner, 0, 1, MPI_LONG, window);
  MPI_Win_flush(owner, window);
  return value;
}

static void add_to_account(int owner, long amount) {
  const long value = read_account(owner) + amount;
  MPI_Put(&value, 1, MPI_LONG, owner, 0, 1, MPI_LONG, window);
  MPI_Win_flush(owner, window);
}

static void transfer(int from, int to, int microseconds) {
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, from, 0, window);
  add_to_account(from, -1);
  usleep(microseconds);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, to, 0, window);
  add_to_account(to, 1);
  MPI_Win_unlock(from, window);
  MPI_Win_unlock(to, window);
}

// Returns rank 0's account.
static long check_total(int microseconds) {
  MPI_Win_lock_all(0, window);
  const long first = read_account(0);
  long total = first;
  usleep(microseconds);
  for (int owner = size - 1; owner > 0; owner--) total += read_account(owner);
  MPI_Win_unlock_all(window);
  EXPECT(total == (long)balance * size);
  return first;
}

// The readers never pause, and the writer goes from the last rank to the first.
static void read_all_beside_a_writer(void) {
  if (rank == 1) {
    for (int turn = 0; turn < transfers; turn++) transfer(size - 1, 0, turn % 2 ? 0 : 20000);
  } else {
    while (check_total(1000) < balance + transfers) continue;
  }
}

// All ranks read and write in turns, and the writers keep to the order of the ranks.
static void mix_readers_and_writers(void) {
  for (int turn = 0; turn < 30; turn++) {
    const int low = (rank + turn / 2) % (size - 1);
    (rank + turn) % 2 ? (void)check_total(300) : transfer(low, size - 1, 500);
  }
}

// Rank 2 keeps its shared lock until rank 3 has had one too, while rank 1 waits to write.
static void wait_for_another_reader(void) {
  if (rank == 2) MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) transfer(0, 1, 0);
  for (int turn = 0; rank == 3 && turn < 50; turn++) {
    usleep(2000);
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
    EXPECT(read_account(0) == balance + transfers);
    MPI_Win_unlock(0, window);
  }
  if (rank == 3) MPI_Send(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD);
  if (rank == 2) MPI_Recv(NULL, 0, MPI_INT, 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 2) MPI_Win_unlock(0, window);
}

int main(void) {
  begin(MPI_THREAD_SINGLE);
  long* account;
  MPI_Win_allocate(sizeof(long), sizeof(long), MPI_INFO_NULL, MPI_COMM_WORLD, &account, &window);
  *account = balance;
  MPI_Barrier(MPI_COMM_WORLD);
  read_all_beside_a_writer();
  MPI_Barrier(MPI_COMM_WORLD);
  wait_for_another_reader();
  MPI_Barrier(MPI_COMM_WORLD);
  mix_readers_and_writers();
  MPI_Win_free(&window);
  return end();
}
