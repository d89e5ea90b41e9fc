// Matched receives unpack into datatypes with gaps, also when the message is short.
#include "defect.h"

static void exchange(int count, int nonblocking) {
  int *sent = own_values(count), *received = zeros(2 * count + 2), elements;
  MPI_Datatype type = every_other(count + 1);
  MPI_Request requests[2] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
  MPI_Message message;
  MPI_Status status;
  MPI_Isend(sent, count, MPI_INT, right, 7, MPI_COMM_WORLD, &requests[0]);
  MPI_Mprobe(left, 7, MPI_COMM_WORLD, &message, &status);
  if (nonblocking) {
    MPI_Imrecv(received, 1, type, &message, &requests[1]);
    MPI_Wait(&requests[1], &status);
  } else {
    MPI_Mrecv(received, 1, type, &message, &status);
  }
  MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
  MPI_Get_elements(&status, type, &elements);
  EXPECT(message == MPI_MESSAGE_NULL && status.MPI_SOURCE == left && status.MPI_TAG == 7);
  EXPECT(elements == count && holds(received, count, 2, left) && received[2 * count] == 0);
}

int main(void) {
  begin();
  EACH_COUNT(count) {
    exchange(count, 0);
    exchange(count, 1);
  }
  return end();
}
