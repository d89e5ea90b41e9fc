// A persistent buffered send takes a fresh copy at each start, before anything is received.
#include "defect.h"

enum { rounds = 3, room = 8 << 20 };

int main(void) {
  begin();
  MPI_Buffer_attach(malloc(room), room);
  EACH_COUNT(count) {
    int *sent = zeros(2 * count), *received = zeros(count);
    MPI_Request request;
    MPI_Bsend_init(sent, 1, every_other(count), right, 0, MPI_COMM_WORLD, &request);
    for (int round = 0; round < rounds; ++round) {
      for (int index = 0; index < count; ++index) sent[2 * index] = value_of(round, index);
      MPI_Start(&request);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
    }
    MPI_Request_free(&request);
    for (int round = 0; round < rounds; ++round) {
      MPI_Recv(received, count, MPI_INT, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      EXPECT(holds(received, count, 1, round));
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  void* buffer;
  int bytes;
  MPI_Buffer_detach(&buffer, &bytes);
  EXPECT(bytes == room);
  return end();
}
