// A buffer for one message is enough for a token that goes round a ring: by the time it is back,
// the last message has been received.
#include "defect.h"

enum { rounds = 200 };

static void pass_round(int* token, int count) {
  if (rank != 0) MPI_Recv(token, count, MPI_INT, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  ++token[count - 1];
  MPI_Bsend(token, count, MPI_INT, right, 0, MPI_COMM_WORLD);
  if (rank == 0) MPI_Recv(token, count, MPI_INT, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

int main(void) {
  begin();
  EACH_COUNT(count) {
    int* token = zeros(count);
    int bytes = count * (int)sizeof(int) + MPI_BSEND_OVERHEAD;
    void* buffer = malloc(bytes);
    MPI_Buffer_attach(buffer, bytes);
    for (int round = 0; round < rounds; ++round) pass_round(token, count);
    EXPECT(rank != 0 || token[count - 1] == rounds * size);
    void* detached;
    int detached_bytes;
    MPI_Buffer_detach(&detached, &detached_bytes);
    EXPECT(detached == buffer && detached_bytes == bytes);
  }
  return end();
}
