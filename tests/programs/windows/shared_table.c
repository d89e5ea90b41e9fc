// Keeps a table for each node in a shared window, and checks it in rounds, until the file "stop"
// exists. Its arguments are the table's megabytes, and any of these:
//
//   churn   also makes and frees a small window in each round
//   late    has the table only while the file "share" exists
#include <stdatomic.h>
#include <unistd.h>

#include "node.h"

enum { by_atomics, by_calls, by_locks, counter_count };
enum { written_per_round = 64, read_per_round = 4096 };

static MPI_Win table_window, counter_window;
static long *table, *counters;
static long entries, rounds;  // since the table was made

static int has_habit(char** arguments, const char* habit) {
  while (*arguments != NULL && strcmp(*arguments, habit) != 0) ++arguments;
  return *arguments != NULL;
}

static int exists(const char* name) {
  int found = rank == 0 && access(name, F_OK) == 0;
  MPI_Bcast(&found, 1, MPI_INT, 0, MPI_COMM_WORLD);
  return found;
}

static void announce(const char* text) {
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts(text);
  fflush(stdout);
}

// Incompressible, and different for each node.
static long first_value(long index) {
  unsigned long value = (index + 1 + ((long)(rank - local) << 40)) * 0x9e3779b97f4a7c15UL;
  return (long)((value ^ value >> 29) * 0xbf58476d1ce4e5b9UL >> 1);
}

// Each round adds one to the next few entries, round and round.
static long expected(long index) {
  const long written = rounds * written_per_round;
  return first_value(index) + written / entries + (index < written % entries);
}

static void make_table(void) {
  table_window = share_longs(local == 0 ? entries : 0, MPI_INFO_NULL, node);
  counter_window = share_longs(counter_count, MPI_INFO_NULL, node);
  table = part_of(table_window, 0);
  counters = part_of(counter_window, 0);
  rounds = 0;
  if (local == 0) memset(counters, 0, counter_count * sizeof(long));
  for (long index = entries * local / locals; index < entries * (local + 1) / locals; ++index)
    table[index] = first_value(index);
  MPI_Win_fence(0, table_window);
  for (long index = 0; index < entries; index += 512) EXPECT(table[index] == expected(index));
  announce("shared");
}

static void free_table(void) {
  for (long index = local; index < entries; index += locals)
    EXPECT(table[index] == expected(index));
  MPI_Win_free(&table_window);
  MPI_Win_free(&counter_window);
  table = NULL;
  announce("freed");
}

static void count_in_every_way(void) {
  const long one = 1;
  long before;
  atomic_fetch_add((_Atomic long*)&counters[by_atomics], 1);
  MPI_Win_lock_all(0, counter_window);
  MPI_Fetch_and_op(&one, &before, MPI_LONG, 0, by_calls, MPI_SUM, counter_window);
  MPI_Win_unlock_all(counter_window);
  EXPECT(before / locals == rounds);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, counter_window);
  MPI_Get(&before, 1, MPI_LONG, 0, by_locks, 1, MPI_LONG, counter_window);
  MPI_Win_flush(0, counter_window);
  counters[by_locks] = before + 1;
  MPI_Win_unlock(0, counter_window);
}

static void use_table(void) {
  for (long each = local; each < written_per_round; each += locals)
    table[(rounds * written_per_round + each) % entries] += 1;
  count_in_every_way();
  MPI_Win_fence(0, table_window);
  const long first_written = rounds++ * written_per_round;
  for (long each = first_written; each < first_written + read_per_round; ++each)
    EXPECT(table[each % entries] == expected(each % entries));
  for (int way = 0; way < counter_count; ++way) EXPECT(counters[way] == rounds * locals);
  MPI_Win_fence(0, table_window);
}

static void churn(long round) {
  MPI_Win window = share_longs(1 + round % 1000, MPI_INFO_NULL, node);
  *part_of(window, local) = round + rank;
  MPI_Win_fence(0, window);
  for (int other = 0; other < locals; ++other)
    EXPECT(*part_of(window, other) == round + rank - local + other);
  MPI_Win_free(&window);
}

int main(int count, char** arguments) {
  begin();
  EXPECT(count > 1);
  find_node();
  entries = atol(arguments[1]) * 1000000 / sizeof(long);
  for (long round = 1; !exists("stop"); ++round) {
    const int wants_table = !has_habit(arguments, "late") || exists("share");
    if (wants_table && table == NULL) make_table();
    if (!wants_table && table != NULL) free_table();
    if (table != NULL) use_table();
    has_habit(arguments, "churn") ? churn(round) : (void)usleep(1000);
    if (round % 10 == 0) announce("round");
  }
  if (table != NULL) free_table();
  return end();
}
