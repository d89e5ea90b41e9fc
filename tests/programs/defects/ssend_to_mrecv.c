// A synchronous send ends when a matched receive takes it, and not before.
#include "defect.h"

static void second_ends_first(void) {
  MPI_Request requests[2];
  MPI_Message messages[2];
  for (int index = 0; index < 2; ++index) {
    MPI_Issend(NULL, 0, MPI_INT, right, 8, MPI_COMM_WORLD, &requests[index]);
    MPI_Mprobe(left, 8, MPI_COMM_WORLD, &messages[index], MPI_STATUS_IGNORE);
  }
  for (int index = 1; index >= 0; --index) {
    MPI_Mrecv(NULL, 0, MPI_INT, &messages[index], MPI_STATUS_IGNORE);
    MPI_Wait(&requests[index], MPI_STATUS_IGNORE);
  }
}

int main(int argc, char** argv) {
  begin();
  if (argc > 1 && strcmp(argv[1], "out-of-order") == 0) second_ends_first();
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
