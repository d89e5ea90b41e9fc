// Each program here uses one corner of MPI on any number of ranks, checks what it gets, and has
// rank 0 print "ok".
#pragma once

#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static int rank, size, left, right;

#define EXPECT(condition)                                                                 \
  do {                                                                                    \
    if (!(condition)) {                                                                   \
      fprintf(stderr, "rank %d: %s:%d: %s\n", rank, __FILE_NAME__, __LINE__, #condition); \
      MPI_Abort(MPI_COMM_WORLD, 1);                                                       \
    }                                                                                     \
  } while (0)

// In ints: below and above the sizes at which transports change their protocol.
static const int counts[] = {1, 100, 3000, 200000};
#define EACH_COUNT(count) \
  for (int index_ = 0, count; index_ < 4 && (count = counts[index_]); ++index_)

static inline void begin_with(int thread_level) {
  int provided;
  MPI_Init_thread(NULL, NULL, thread_level, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  EXPECT(provided >= thread_level);
  left = (rank + size - 1) % size;
  right = (rank + 1) % size;
}

static inline void begin(void) {
  begin_with(MPI_THREAD_SINGLE);
}

static inline int end(void) {
  MPI_Finalize();
  if (rank == 0) puts("ok");
  return 0;
}

// What `owner` has at `index`; never 0.
static inline int value_of(int owner, int index) {
  return 1 + owner + 1000 * index;
}

static inline int* zeros(int count) {
  return calloc(count, sizeof(int));
}

static inline int* own_values(int count) {
  int* values = zeros(count);
  for (int index = 0; index < count; ++index) values[index] = value_of(rank, index);
  return values;
}

// Whether `owner`'s values lie `stride` apart, with zeros between them.
static inline int holds(const int* values, int count, int stride, int owner) {
  for (int index = 0; index < count * stride; ++index) {
    if (values[index] != (index % stride == 0 ? value_of(owner, index / stride) : 0)) return 0;
  }
  return 1;
}

static inline MPI_Datatype every_other(int count) {
  MPI_Datatype type;
  MPI_Type_vector(count, 1, 2, MPI_INT, &type);
  MPI_Type_commit(&type);
  return type;
}

// `count` ints at an absolute address, for use with MPI_BOTTOM.
static inline MPI_Datatype located_at(const int* values, int count) {
  MPI_Aint address;
  MPI_Datatype type;
  MPI_Get_address(values, &address);
  MPI_Type_create_hindexed(1, &count, &address, MPI_INT, &type);
  MPI_Type_commit(&type);
  return type;
}

static inline MPI_Win window_on(int* values, int count) {
  MPI_Win window;
  MPI_Win_create(values, count * sizeof(int), sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  return window;
}
