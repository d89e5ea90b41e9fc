// A synchronous send ends when a matched receive takes it, and not before.
#include "defect.h"

int main(void) {
  begin();
  EACH_COUNT(count) {
    int *sent = own_values(count), *received = zeros(count), done;
    MPI_Request request;
    MPI_Message message;
    MPI_Issend(sent, count, MPI_INT, right, 7, MPI_COMM_WORLD, &request);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Test(&request, &done, MPI_STATUS_IGNORE);
    EXPECT(!done);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Mprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE);
    MPI_Mrecv(received, count, MPI_INT, &message, MPI_STATUS_IGNORE);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    EXPECT(holds(received, count, 1, left));
  }
  return end();
}
