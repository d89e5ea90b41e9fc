// Collectives that are repeated on lasting communicators, so that ferry takes them over.
#include <dlfcn.h>

#include "load.h"

enum { comm_count = 3, calls_in_step = 24, most_words = 20000, most_terms = 30000 };

static MPI_Comm comms[comm_count];

static void make_comms(void) {
  MPI(Comm_dup(MPI_COMM_WORLD, &comms[0]));
  MPI(Comm_split(MPI_COMM_WORLD, rank % 3 == 1, rank, &comms[1]));
  MPI(Comm_split(MPI_COMM_WORLD, 0, mix(options.seed, rank) % 1000, &comms[2]));
}

// Both ranks of a pair get the same count, which may be 0.
static void lay_out(int size, int words, u64 roll, int own, int* counts, int* starts) {
  for (int peer = 0; peer < size; peer++) {
    counts[peer] = mix(roll, peer + own) % (words + 1);
    starts[peer] = (size - 1 - peer) * words;
  }
}

static void call_exact(MPI_Comm comm, u64 roll, int words, u64* in, u64* out) {
  const MPI_Datatype word = MPI_UINT64_T;
  int size, own, counts[max_ranks], starts[max_ranks];
  MPI_Comm_size(comm, &size), MPI_Comm_rank(comm, &own);
  const int root = (roll >> 8) % size, kind = roll % 12;
  lay_out(size, words, roll, kind == 7 ? own : 0, counts, starts);
  if (kind == 1 || kind == 11) memcpy(out, in, 8 * words);
  if (kind == 0) MPI(Barrier(comm));
  if (kind == 1) MPI(Bcast(out, words, word, root, comm));
  if (kind == 2) MPI(Gather(in, words, word, out, words, word, root, comm));
  if (kind == 3) MPI(Scatter(in, words, word, out, words, word, root, comm));
  if (kind == 4) MPI(Allgather(in, words, word, out, words, word, comm));
  if (kind == 5) MPI(Allgatherv(in, counts[own], word, out, counts, starts, word, comm));
  if (kind == 6) MPI(Alltoall(in, words, word, out, words, word, comm));
  if (kind == 7) MPI(Alltoallv(in, counts, starts, word, out, counts, starts, word, comm));
  if (kind == 8) MPI(Reduce(in, out, words, word, MPI_BXOR, root, comm));
  if (kind == 9) MPI(Reduce_scatter(in, out, counts, word, MPI_BXOR, comm));
  if (kind == 10) MPI(Reduce_scatter_block(in, out, words, word, MPI_SUM, comm));
  if (kind == 11) MPI(Allreduce(MPI_IN_PLACE, out, words, word, MPI_SUM, comm));
}

static u64 exact_collective(u64 roll, u64 learned) {
  const u64 spread = mix(roll, 1);
  const int words = 1 + (spread >> 8) % (spread % 40 == 0 ? most_words : spread % 5 ? 20 : 600);
  u64 *in = malloc(8 * words * ranks), *out = calloc(words * ranks, 8);
  fill(in, 8 * words * ranks, mix(learned, rank));
  call_exact(comms[(roll >> 32) % comm_count], roll, words, in, out);
  learned = mix(learned, hash(out, 8 * words * ranks));
  free(in), free(out);
  return learned;
}

// The first sum of each kind is the library's. A power of two changes no rounding, so the terms
// differ from step to step, and a stale one shows, while the bits must stay the same.
static void inexact_sum(int kind) {
  static double terms[most_terms], sums[most_terms];
  const int count = (int[]){1, 700, most_terms, most_terms}[kind / comm_count];
  const double scale = 1L << step % 61;
  const MPI_Comm comm = comms[kind % comm_count];
  for (int i = 0; i < count; i++) {
    terms[i] = (double)(int64_t)mix(rank, i) / (1 + mix(i, rank) % 99991) * scale;
    sums[i] = 0;
  }
  if (kind / comm_count == 3)
    MPI(Reduce(terms, sums, count, MPI_DOUBLE, MPI_SUM, 0, comm));
  else
    MPI(Allreduce(terms, sums, count, MPI_DOUBLE, MPI_SUM, comm));
  for (int i = 0; i < count; i++) sums[i] /= scale;
  note("F team:%d %016" PRIx64 "\n", kind, hash(sums, 8 * count));
}

// By tests/system/count_collectives.c, which the reference does not load.
static long calls_of_library(void) {
  static const long none, *count;
  if (!count) count = dlsym(RTLD_DEFAULT, "collectives_counted") ?: &none;
  return *count;
}

void team_collectives(void) {
  if (step == 0) make_comms();
  const long at_first = calls_of_library();
  for (int call = 0; call < calls_in_step; call++)
    digest = exact_collective(dice(70, call, 0), digest);
  value("teams", digest);
  const long before_sums = calls_of_library();
  for (int call = 1; call < calls_in_step; call++) inexact_sum(call % (2 * comm_count));
  inexact_sum(2 * comm_count + step % (2 * comm_count));
  note("A %02ld %02ld\n", calls_in_step - (before_sums - at_first),
       calls_in_step - (calls_of_library() - before_sums));
}
