// One-sided calls.
#include "load.h"

enum { by_fetch, by_lock, by_swap, counter_kinds };
static MPI_Win counters, field = MPI_WIN_NULL;
static u64 *counter_memory, *field_memory;
static int field_words;

static void draw_ticket(int kind, int target) {
  u64 one = 1, ticket = 0, next, seen;
  MPI(Win_lock(kind == by_lock ? MPI_LOCK_EXCLUSIVE : MPI_LOCK_SHARED, target, 0, counters));
  if (kind == by_fetch)
    MPI(Fetch_and_op(&one, &ticket, MPI_UINT64_T, target, kind, MPI_SUM, counters));
  if (kind == by_lock) {
    MPI(Get(&ticket, 1, MPI_UINT64_T, target, kind, 1, MPI_UINT64_T, counters));
    MPI(Win_flush(target, counters));
    next = ticket + 1;
    MPI(Put(&next, 1, MPI_UINT64_T, target, kind, 1, MPI_UINT64_T, counters));
  }
  while (kind == by_swap) {
    next = ticket + 1;
    MPI(Compare_and_swap(&next, &ticket, &seen, MPI_UINT64_T, target, kind, counters));
    MPI(Win_flush(target, counters));
    if (seen == ticket) break;
    ticket = seen;
  }
  MPI(Win_unlock(target, counters));
  note("T window.%d.%d %" PRIu64 "\n", target, kind, ticket);
}

// The field has a part for each origin's puts, one for accumulates, and one for gets.
void one_sided(void) {
  if (field == MPI_WIN_NULL || dice(12, 0, 0) % 24 == 0) {
    if (field != MPI_WIN_NULL) MPI(Win_free(&field));
    field_words = 2 + dice(13, 0, 0) % (dice(13, 1, 0) % 3 ? 500 : 1 + options.big / 16);
    MPI(Win_allocate(8L * field_words * (ranks + 2), 8, MPI_INFO_NULL, MPI_COMM_WORLD,
                     &field_memory, &field));
    memset(field_memory, 0, 8L * field_words * (ranks + 2));
  }
  int n = field_words, style = dice(14, 0, 0) % 3, reach = ranks > 3 ? 3 : ranks - 1;
  u64 *data = malloc(8 * n), *got = calloc(3 * n, 8);
  fill(data, 8 * n, digest);
  MPI(Win_lock(MPI_LOCK_EXCLUSIVE, rank, 0, field));
  fill(field_memory + (ranks + 1L) * n, 8 * n, ~digest);
  MPI(Win_unlock(rank, field));
  MPI(Barrier(MPI_COMM_WORLD));

  MPI_Group all;
  MPI_Datatype strided;
  MPI(Comm_group(MPI_COMM_WORLD, &all));
  MPI(Type_vector(n / 2, 1, 2, MPI_UINT64_T, &strided));
  MPI(Type_commit(&strided));
  if (style == 0) MPI(Win_fence(MPI_MODE_NOPRECEDE, field));
  if (style == 1) MPI(Win_lock_all(0, field));
  if (style == 2) MPI(Win_post(all, 0, field)), MPI(Win_start(all, 0, field));
  for (int i = 0; i < reach; i++) {
    int target = (rank + (i == 2 ? ranks - 1 : i + 1)) % ranks;
    if (dice(15, rank, i) % 4)
      MPI(Put(data, n, MPI_UINT64_T, target, (long)rank * n, n, MPI_UINT64_T, field));
    else
      MPI(Put(data, n / 2, MPI_UINT64_T, target, (long)rank * n, 1, strided, field));
    for (int times = 1 + dice(16, rank, i) % 3; times > 0; times--)
      MPI(Accumulate(data, n, MPI_UINT64_T, target, (long)ranks * n, n, MPI_UINT64_T, MPI_SUM,
                     field));
    MPI(Get(got + i * n, n, MPI_UINT64_T, target, (ranks + 1L) * n, n, MPI_UINT64_T, field));
  }
  if (style == 0) MPI(Win_fence(MPI_MODE_NOSUCCEED, field));
  if (style == 1) MPI(Win_unlock_all(field));
  if (style == 2) MPI(Win_complete(field)), MPI(Win_wait(field));
  for (int i = dice(17, rank, 0) % 24; i > 0; i--)
    draw_ticket(dice(18, rank, i) % counter_kinds,
                (rank + dice(19, rank, i) % 4 + ranks - 1) % ranks);
  MPI(Barrier(MPI_COMM_WORLD));

  MPI(Win_lock(MPI_LOCK_EXCLUSIVE, rank, 0, field));
  value("window", mix(hash(field_memory, 8L * n * (ranks + 2)), hash(got, 24L * n)));
  MPI(Win_unlock(rank, field));
  MPI(Type_free(&strided));
  MPI(Group_free(&all));
  free(data), free(got);
}

void open_windows(void) {
  MPI(Win_allocate(8 * counter_kinds, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &counter_memory,
                   &counters));
  memset(counter_memory, 0, 8 * counter_kinds);
  MPI(Barrier(MPI_COMM_WORLD));
}

void close_windows(void) {
  MPI(Win_lock(MPI_LOCK_EXCLUSIVE, rank, 0, counters));
  for (int kind = 0; kind < counter_kinds; kind++)
    note("E window.%d.%d %" PRIu64 "\n", rank, kind, counter_memory[kind]);
  MPI(Win_unlock(rank, counters));
  MPI(Win_free(&counters));
  if (field != MPI_WIN_NULL) MPI(Win_free(&field));
}
