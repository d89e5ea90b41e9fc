// Strictly an error, but common: all ranks send before any receives, and rely on buffering.
#include "defect.h"

int main(void) {
  enum { count = 900, messages = 50 };
  begin();
  int *sent = own_values(count), *received = zeros(count);
  for (int tag = 0; tag < messages; ++tag)
    MPI_Send(sent, count, MPI_INT, right, tag, MPI_COMM_WORLD);
  for (int tag = messages - 1; tag >= 0; --tag) {
    MPI_Recv(received, count, MPI_INT, left, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    EXPECT(holds(received, count, 1, left));
  }
  return end();
}
