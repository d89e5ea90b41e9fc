// Random calls of collectives. A case gives the digest of its whole receive buffer, gaps included.
#pragma once

#include <math.h>
#include <stdint.h>
#include <string.h>

#include "library.h"

enum Kind {
  barrier,
  bcast,
  gather,
  scatter,
  allgather,
  allgatherv,
  alltoall,
  alltoallv,
  allreduce,
  reduce,
  reduce_scatter_block,
  reduce_scatter,
  kinds
};

// Odd values are those whose result depends on which operand comes first.
enum Values { ordinary, odd_at_end, odd_everywhere };

typedef struct {
  enum Kind kind;
  MPI_Comm comm;
  int count, root, type, op, in_place, strided;
  enum Values values;
  uint64_t seed;
} Case;

enum { ranks_max = 256, real_types = 4, types = 9 };

static uint64_t draw(uint64_t* state) {
  uint64_t bits = *state += 0x9e3779b97f4a7c15;
  bits = (bits ^ bits >> 32) * 0xd6e8feb86659fd93;
  bits = (bits ^ bits >> 32) * 0xd6e8feb86659fd93;
  return bits ^ bits >> 32;
}

static inline Case draw_case(uint64_t* state, MPI_Comm comm, int count_bits) {
  int size;
  MPI_Comm_size(comm, &size);
  Case c = {.comm = comm, .seed = draw(state)};
  c.kind = draw(state) % 4 ? draw(state) % kinds : allreduce;
  const int bits = draw(state) % (count_bits + 1);
  c.count = 1 + draw(state) % (1 << bits);
  if (c.kind != bcast && c.kind != allreduce && c.kind != reduce) c.count = 1 + c.count / size;
  c.root = draw(state) % size;
  c.type = draw(state) % 2 ? 0 : draw(state) % types;
  c.op = draw(state) % 2 ? 0 : draw(state) % (c.type < 2 ? 4 : c.type < real_types ? 1 : 10);
  c.in_place = draw(state) % 4 == 0;
  c.strided = draw(state) % 5 == 0;
  c.values = draw(state) % 5 ? ordinary : 1 + draw(state) % 2;
  return c;
}

static double draw_real(uint64_t* state, int may_be_odd) {
  const uint64_t bits = draw(state);
  const double odd[] = {0.0, -0.0, 0.0, -0.0, NAN, -NAN, INFINITY, -INFINITY};
  if (may_be_odd && bits % 4) return odd[bits / 4 % (bits & 1024 ? 8 : 2)];
  return (double)(int64_t)bits / (double)(1ULL << (56 + bits % 8));
}

static void fill(const Case* c, void* buffer, size_t bytes, uint64_t state) {
  const int is_real = c->kind >= allreduce && c->type < real_types;
  const size_t count = bytes / (is_real && c->type % 2 == 0 ? 8 : 4);
  for (size_t i = 0; i < count; i++) {
    const int may_be_odd =
        c->values == odd_everywhere || (c->values == odd_at_end && i + 1 == count);
    if (!is_real) {
      ((uint32_t*)buffer)[i] = c->op >= 7 ? draw(&state) % 8 : draw(&state);
    } else if (c->type % 2) {
      ((float*)buffer)[i] = (float)draw_real(&state, may_be_odd);
    } else {
      ((double*)buffer)[i] = draw_real(&state, may_be_odd);
    }
  }
}

static uint64_t digest_of(const uint32_t* words, size_t bytes) {
  uint64_t digest = 0;
  for (size_t i = 0; i < bytes / 4; i++) digest = (digest << 7 | digest >> 57) * 3 + words[i];
  return digest;
}

// What one rank sends to another in a call with uneven counts. A quarter of the counts are 0.
static int uneven_count(const Case* c, int from, int to) {
  uint64_t state = c->seed + (c->in_place ? (from + 1) * (to + 1) : from * ranks_max + to);
  return draw(&state) % 4 ? draw(&state) % (c->count + 1) : 0;
}

#define CALL(name, ...) (by_library ? LIBRARYS(name) : MPI_##name)(__VA_ARGS__)

static void move_data(const Case* c, int by_library, void* in, void* out, MPI_Datatype type) {
  int rank, size, sent[ranks_max], received[ranks_max], places[ranks_max];
  MPI_Comm_rank(c->comm, &rank);
  MPI_Comm_size(c->comm, &size);
  for (int r = 0; r < size; r++) {
    sent[r] = uneven_count(c, rank, r);
    received[r] = uneven_count(c, r, c->kind == allgatherv ? 0 : rank);
    places[r] = (size - 1 - r) * c->count;
  }
  const int n = c->count, root_in_place = c->in_place && rank == c->root;
  void* const from = c->in_place ? MPI_IN_PLACE : in;
  if (c->kind == barrier) CALL(Barrier, c->comm);
  if (c->kind == bcast) CALL(Bcast, out, n, type, c->root, c->comm);
  if (c->kind == gather)
    CALL(Gather, root_in_place ? from : in, n, type, out, n, type, c->root, c->comm);
  if (c->kind == scatter)
    CALL(Scatter, in, n, type, root_in_place ? from : out, n, type, c->root, c->comm);
  if (c->kind == allgather) CALL(Allgather, from, n, type, out, n, type, c->comm);
  if (c->kind == allgatherv)
    CALL(Allgatherv, from, received[rank], type, out, received, places, type, c->comm);
  if (c->kind == alltoall) CALL(Alltoall, from, n, type, out, n, type, c->comm);
  if (c->kind == alltoallv)
    CALL(Alltoallv, from, sent, places, type, out, received, places, type, c->comm);
}

// Returns how many elements of `out` MPI defines.
static int reduce_data(const Case* c, int by_library, void* in, void* out, MPI_Datatype type) {
  const MPI_Op ops[] = {MPI_SUM, MPI_MAX,  MPI_MIN,  MPI_PROD, MPI_BAND,
                        MPI_BOR, MPI_BXOR, MPI_LAND, MPI_LOR,  MPI_LXOR};
  const MPI_Op op = ops[c->op];
  int rank, size, counts[ranks_max];
  MPI_Comm_rank(c->comm, &rank);
  MPI_Comm_size(c->comm, &size);
  for (int r = 0; r < size; r++) counts[r] = uneven_count(c, r, 0);
  void* const from = c->in_place && (c->kind != reduce || rank == c->root) ? MPI_IN_PLACE : in;
  if (c->kind == allreduce) CALL(Allreduce, from, out, c->count, type, op, c->comm);
  if (c->kind == reduce) CALL(Reduce, from, out, c->count, type, op, c->root, c->comm);
  if (c->kind == reduce_scatter_block)
    CALL(Reduce_scatter_block, from, out, c->count, type, op, c->comm);
  if (c->kind == reduce_scatter) CALL(Reduce_scatter, from, out, counts, type, op, c->comm);
  return c->kind == reduce_scatter ? counts[rank] : c->count;
}

static MPI_Datatype spaced_int;  // the program makes it

static uint64_t run_case(const Case* c, int variant, int by_library) {
  const MPI_Datatype all[types] = {
      MPI_DOUBLE,   MPI_FLOAT, MPI_C_DOUBLE_COMPLEX, MPI_C_FLOAT_COMPLEX, MPI_INT,
      MPI_UNSIGNED, MPI_LONG,  MPI_UINT64_T,         MPI_LONG_LONG};
  int rank, size;
  MPI_Comm_rank(c->comm, &rank);
  MPI_Comm_size(c->comm, &size);
  // Ranks may give one call different datatypes.
  const MPI_Datatype type = c->kind >= allreduce     ? all[c->type]
                            : c->strided && rank % 2 ? spaced_int
                                                     : MPI_INT;
  MPI_Aint lower, extent;
  MPI_Type_get_extent(type, &lower, &extent);
  const int blocks = c->kind == bcast || c->kind == allreduce || c->kind == reduce ? 1 : size;
  size_t bytes = (size_t)extent * c->count * blocks;
  void *const in = malloc(bytes), *const out = malloc(bytes);
  uint64_t state = c->seed + variant * ranks_max + rank;
  fill(c, in, bytes, draw(&state));
  fill(c, out, bytes, draw(&state));
  if (c->kind < allreduce) {
    move_data(c, by_library, in, out, type);
  } else {
    const size_t defined = extent * reduce_data(c, by_library, in, out, type);
    if (c->in_place) bytes = defined;
    if (c->kind == reduce && rank != c->root) bytes = 0;
  }
  const uint64_t digest = digest_of(out, bytes);
  free(in);
  free(out);
  return digest;
}
