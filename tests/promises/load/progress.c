// One-sided calls whose targets do not wait in MPI, and locks that are taken in several orders.
// Each of these ends under mpirun within a node.
#include "load.h"

enum { flag, letter, counter, account, cells };
enum { rounds = 4 };
static MPI_Win window = MPI_WIN_NULL;
static volatile u64* own;

static u64 get(int target, int cell) {
  u64 got;
  MPI(Get(&got, 1, MPI_UINT64_T, target, cell, 1, MPI_UINT64_T, window));
  MPI(Win_flush(target, window));
  return got;
}

static void put(int target, int cell, u64 x) {
  MPI(Put(&x, 1, MPI_UINT64_T, target, cell, 1, MPI_UINT64_T, window));
  MPI(Win_flush(target, window));
}

// A letter goes round the ring. A rank waits for it with plain loads, or by polling its own window.
static void relay(int polls) {
  u64 mark = step + 1, seen = 0, none = 0;
  MPI(Win_lock_all(0, window));
  for (; rank > 0 && seen != mark; usleep(200)) {
    if (polls) {
      MPI(Fetch_and_op(&none, &seen, MPI_UINT64_T, rank, flag, MPI_NO_OP, window));
      MPI(Win_flush_local(rank, window));
    } else {
      seen = own[flag];
    }
  }
  MPI(Win_sync(window));
  value("window-letter", own[letter]);
  if (rank + 1 < ranks) {
    put(rank + 1, letter, mix(own[letter], digest));
    MPI(Accumulate(&mark, 1, MPI_UINT64_T, rank + 1, flag, 1, MPI_UINT64_T, MPI_REPLACE, window));
  }
  MPI(Win_unlock_all(window));
}

// The others contend for the lock of an owner that makes no MPI call until they are done.
static void contend(int owner) {
  u64 due = own[counter] + rounds * (ranks - 1);
  MPI(Barrier(MPI_COMM_WORLD));
  while (rank == owner && own[counter] < due) usleep(200);
  for (int i = 0; rank != owner && i < rounds; i++) {
    MPI(Win_lock(MPI_LOCK_EXCLUSIVE, owner, 0, window));
    u64 ticket = get(owner, counter);
    usleep(1500);
    put(owner, counter, ticket + 1);
    MPI(Win_unlock(owner, window));
    note("T window.contended.%d %" PRIu64 "\n", owner, ticket);
  }
}

// Writers move amounts under two exclusive locks in rank order. Readers add up all accounts in the
// opposite order under lock_all, and must find no amount in transit.
static void transfer(void) {
  for (int i = 0; i < rounds; i++) {
    if (dice(40, rank, i) % 2) {
      u64 sum = 0;
      MPI(Win_lock_all(0, window));
      for (int target = ranks - 1; target >= 0; target--) sum += get(target, account), usleep(300);
      MPI(Win_unlock_all(window));
      value("window-sum", sum);
      continue;
    }
    int low = dice(41, rank, i) % (ranks - 1);
    int high = low + 1 + dice(42, rank, i) % (ranks - 1 - low);
    MPI(Win_lock(MPI_LOCK_EXCLUSIVE, low, 0, window));
    put(low, account, get(low, account) - digest);
    usleep(500);
    MPI(Win_lock(MPI_LOCK_EXCLUSIVE, high, 0, window));
    put(high, account, get(high, account) + digest);
    MPI(Win_unlock(high, window));
    MPI(Win_unlock(low, window));
  }
}

// Readers poll under shared locks, which overlap, for what a writer is to put under an exclusive
// one.
static void poll_for_writer(int writer, int target) {
  if (rank == writer) {
    usleep(5000);
    MPI(Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, window));
    put(target, flag, step + 1);
    MPI(Win_unlock(target, window));
  }
  for (u64 seen = 0; rank != writer && seen != (u64)step + 1;) {
    MPI(Win_lock(MPI_LOCK_SHARED, target, 0, window));
    seen = get(target, flag);
    usleep(1000);
    MPI(Win_unlock(target, window));
  }
}

// The window is never freed, as is usual in Python.
void passive_targets(void) {
  if (window == MPI_WIN_NULL) {
    u64* memory;
    MPI(Win_allocate(8 * cells, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &memory, &window));
    own = memset(memory, 0, 8 * cells);
  }
  MPI(Barrier(MPI_COMM_WORLD));
  int kind = dice(43, 0, 0) % 5, one = dice(44, 0, 0) % ranks;
  if (kind < 2) relay(kind);
  if (kind == 2) contend(one);
  if (kind == 3) transfer();
  if (kind == 4) poll_for_writer(one, dice(45, 0, 0) % ranks);
  MPI(Barrier(MPI_COMM_WORLD));
}
