// Ranks mean the right thing across groups, on a grid, and in collectives that overlap.
#include "defect.h"

static void across_groups(void) {
  MPI_Comm half, bridge, merged;
  MPI_Status status;
  int half_rank, received, sum;
  MPI_Comm_split(MPI_COMM_WORLD, rank % 2, -rank, &half);
  MPI_Comm_rank(half, &half_rank);
  MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, size - 1 - rank % 2, 5, &bridge);
  MPI_Sendrecv(&rank, 1, MPI_INT, half_rank, 0, &received, 1, MPI_INT, MPI_ANY_SOURCE, 0, bridge,
               &status);
  EXPECT(received == (rank ^ 1) && status.MPI_SOURCE == half_rank);
  MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, bridge);
  EXPECT(sum == size / 2 * (size / 2 - rank % 2));
  MPI_Intercomm_merge(bridge, rank % 2, &merged);
  MPI_Comm_size(merged, &received);
  EXPECT(received == size);
}

static void with_neighbours(void) {
  const int periodic = 1;
  int received[2];
  MPI_Comm ring;
  MPI_Cart_create(MPI_COMM_WORLD, 1, &size, &periodic, 0, &ring);
  MPI_Neighbor_allgather(&rank, 1, MPI_INT, received, 1, MPI_INT, ring);
  EXPECT(received[0] == left && received[1] == right);
}

// A wildcard receive is open all the while, and must catch nothing of the collectives.
static void overlapping(int count) {
  int *sums = zeros(count), *spread = rank == 0 ? own_values(count) : zeros(count), stray, caught;
  MPI_Request requests[3], wildcard;
  MPI_Comm copy;
  MPI_Irecv(&stray, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &wildcard);
  MPI_Iallreduce(own_values(count), sums, count, MPI_INT, MPI_MAX, MPI_COMM_WORLD, &requests[0]);
  MPI_Ibcast(spread, count, MPI_INT, 0, MPI_COMM_WORLD, &requests[1]);
  MPI_Comm_idup(MPI_COMM_WORLD, &copy, &requests[2]);
  MPI_Barrier(MPI_COMM_WORLD);
  for (int done = 0; !done;) MPI_Testall(3, requests, &done, MPI_STATUSES_IGNORE);
  MPI_Test(&wildcard, &caught, MPI_STATUS_IGNORE);
  EXPECT(!caught && holds(sums, count, 1, size - 1) && holds(spread, count, 1, 0));
  MPI_Cancel(&wildcard);
  MPI_Wait(&wildcard, MPI_STATUS_IGNORE);
  MPI_Comm_free(&copy);
}

int main(void) {
  begin();
  EXPECT(size % 2 == 0);
  across_groups();
  with_neighbours();
  EACH_COUNT(count) overlapping(count);
  return end();
}
