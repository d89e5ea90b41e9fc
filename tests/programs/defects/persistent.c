// Persistent requests in every mode, with the largest tag, outlive their datatype.
#include "defect.h"

typedef int Prepare(const void*, int, MPI_Datatype, int, int, MPI_Comm, MPI_Request*);

static void exchange(Prepare* prepare, int count, int tag) {
  int *sent = zeros(count), *received = zeros(2 * count);
  MPI_Datatype type = every_other(count);
  MPI_Request requests[2];
  MPI_Status statuses[2];
  MPI_Recv_init(received, 1, type, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &requests[0]);
  MPI_Type_free(&type);
  prepare(sent, count, MPI_INT, right, tag, MPI_COMM_WORLD, &requests[1]);
  for (int round = 0; round < 3; ++round) {
    for (int index = 0; index < count; ++index) sent[index] = value_of(round, index);
    MPI_Start(&requests[0]);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Startall(1, &requests[1]);
    MPI_Waitall(2, requests, statuses);
    EXPECT(holds(received, count, 2, round));
    EXPECT(statuses[0].MPI_SOURCE == left && statuses[0].MPI_TAG == tag);
  }
  MPI_Request_free(&requests[0]);
  MPI_Request_free(&requests[1]);
}

int main(void) {
  begin();
  int *largest_tag, found;
  MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_TAG_UB, &largest_tag, &found);
  EACH_COUNT(count) {
    exchange(MPI_Send_init, count, *largest_tag);
    exchange(MPI_Ssend_init, count, *largest_tag);
    exchange(MPI_Rsend_init, count, 0);
  }
  return end();
}
