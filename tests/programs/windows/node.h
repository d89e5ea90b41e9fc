// The ranks of this rank's node, and windows that they share.
#pragma once

#include "../defects/defect.h"

static MPI_Comm node;
static int local, locals;

static inline void find_node(void) {
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  MPI_Comm_rank(node, &local);
  MPI_Comm_size(node, &locals);
}

static inline long* part_of(MPI_Win window, int owner) {
  MPI_Aint bytes;
  int unit;
  long* part;
  MPI_Win_shared_query(window, owner, &bytes, &unit, &part);
  return part;
}

static inline MPI_Win share_longs(long count, MPI_Info info, MPI_Comm among) {
  MPI_Win window;
  long* own;
  MPI_Win_allocate_shared(count * sizeof(long), sizeof(long), info, among, &own, &window);
  return window;
}
