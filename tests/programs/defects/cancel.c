// A cancelled send either arrives or says that it was cancelled. So does a receive.
#include "defect.h"

static int was_cancelled(MPI_Request* request) {
  MPI_Status status;
  int cancelled;
  MPI_Wait(request, &status);
  MPI_Test_cancelled(&status, &cancelled);
  return cancelled;
}

int main(void) {
  begin();
  EACH_COUNT(count) {
    int *sent = own_values(count), *received = zeros(count), left_cancelled;
    MPI_Request send, receive;
    MPI_Irecv(received, count, MPI_INT, MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &receive);
    MPI_Cancel(&receive);
    EXPECT(was_cancelled(&receive));

    MPI_Irecv(received, count, MPI_INT, left, 2, MPI_COMM_WORLD, &receive);
    MPI_Isend(sent, count, MPI_INT, right, 2, MPI_COMM_WORLD, &send);
    MPI_Cancel(&send);
    const int cancelled = was_cancelled(&send);
    MPI_Sendrecv(&cancelled, 1, MPI_INT, right, 3, &left_cancelled, 1, MPI_INT, left, 3,
                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (left_cancelled) MPI_Cancel(&receive);
    EXPECT(was_cancelled(&receive) == left_cancelled);
    EXPECT(left_cancelled || holds(received, count, 1, left));
    MPI_Barrier(MPI_COMM_WORLD);
  }
  return end();
}
