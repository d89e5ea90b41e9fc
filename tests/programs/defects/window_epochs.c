// Locks exclude, groups synchronise, and windows of every flavour hold what was put.
#include "defect.h"

static void count_under_lock(void) {
  enum { rounds = 50 };
  int *counter = zeros(1), value;
  MPI_Win window = window_on(counter, 1);
  for (int round = 0; round < rounds; ++round) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
    MPI_Get(&value, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
    MPI_Win_flush(0, window);
    ++value;
    MPI_Put(&value, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
    MPI_Win_unlock(0, window);
  }
  MPI_Win_free(&window);
  EXPECT(*counter == (rank == 0 ? size * rounds : 0));
}

static MPI_Group group_of(int member) {
  MPI_Group world, group;
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_incl(world, 1, &member, &group);
  return group;
}

static void put_between_groups(int count) {
  int *exposed, *sent = own_values(count), ended = 0;
  MPI_Win window;
  MPI_Win_allocate(count * sizeof(int), sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &exposed,
                   &window);
  for (int round = 0; round < 2; ++round) {
    memset(exposed, 0, count * sizeof(int));
    MPI_Win_post(group_of(left), 0, window);
    MPI_Win_start(group_of(right), 0, window);
    MPI_Put(sent, count, MPI_INT, right, 0, count, MPI_INT, window);
    MPI_Win_complete(window);
    if (ended) MPI_Win_wait(window);
    while (!ended) MPI_Win_test(window, &ended);
    EXPECT(holds(exposed, count, 1, left));
  }
  MPI_Win_free(&window);
}

static void put_into_attached_memory(int count) {
  int *exposed = zeros(count), *fetched = zeros(count);
  MPI_Aint own, remote;
  MPI_Win window;
  MPI_Request request;
  MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_attach(window, exposed, count * sizeof(int));
  MPI_Get_address(exposed, &own);
  MPI_Sendrecv(&own, 1, MPI_AINT, left, 0, &remote, 1, MPI_AINT, right, 0, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
  MPI_Win_lock(MPI_LOCK_SHARED, right, 0, window);
  MPI_Rput(own_values(count), count, MPI_INT, right, remote, count, MPI_INT, window, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Win_flush(right, window);
  MPI_Rget(fetched, count, MPI_INT, right, remote, count, MPI_INT, window, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  EXPECT(holds(fetched, count, 1, rank));
  MPI_Win_unlock(right, window);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Win_detach(window, exposed);
  MPI_Win_free(&window);
  EXPECT(holds(exposed, count, 1, left));
}

static void share_within_the_node(void) {
  MPI_Comm node;
  MPI_Win window;
  MPI_Aint bytes;
  int *own, *queried, unit, node_rank;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  MPI_Comm_rank(node, &node_rank);
  MPI_Win_allocate_shared(sizeof(int), sizeof(int), MPI_INFO_NULL, node, &own, &window);
  MPI_Win_shared_query(window, node_rank, &bytes, &unit, &queried);
  EXPECT(queried == own && bytes == sizeof(int) && unit == sizeof(int));
  MPI_Win_free(&window);
}

int main(void) {
  begin();
  count_under_lock();
  EACH_COUNT(count) {
    put_between_groups(count);
    put_into_attached_memory(count);
  }
  share_within_the_node();
  return end();
}
