// A message too long for its buffer is an error for the receiver alone, and spills nowhere.
#include "defect.h"

int main(void) {
  begin();
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  EACH_COUNT(count) {
    int *received = zeros(2 * count + 2), kind;
    MPI_Request request;
    MPI_Issend(own_values(count + 1), count + 1, MPI_INT, right, 0, MPI_COMM_WORLD, &request);
    MPI_Error_class(
        MPI_Recv(received, 1, every_other(count), left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE),
        &kind);
    EXPECT(kind == MPI_ERR_TRUNCATE && received[2 * count] == 0);
    EXPECT(MPI_Wait(&request, MPI_STATUS_IGNORE) == MPI_SUCCESS);
  }
  return end();
}
