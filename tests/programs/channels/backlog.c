// Habits that lean on MPI's buffering. A search of the queues would make the first three take many
// minutes, and back-pressure without an escape would hang them all.
#include "expect.h"

enum { count = 200000, eager_bytes = 64000 };

static int values[count];
static MPI_Request requests[count];

static void send_all(void) {
  for (int tag = 0; tag < count; tag++) MPI_Send(&tag, 1, MPI_INT, 1, tag, MPI_COMM_WORLD);
}

static void receive_unexpected_backwards(int source) {
  if (rank == 0) send_all();
  MPI_Barrier(MPI_COMM_WORLD);
  for (int tag = count - 1, value; rank == 1 && tag >= 0; tag--) {
    MPI_Recv(&value, 1, MPI_INT, source, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    EXPECT(value == tag);
  }
}

static void post_backwards(void) {
  for (int tag = count - 1; rank == 1 && tag >= 0; tag--) {
    const int source = tag % 2 ? 0 : MPI_ANY_SOURCE;
    MPI_Irecv(&values[tag], 1, MPI_INT, source, tag, MPI_COMM_WORLD, &requests[tag]);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) send_all();
  if (rank == 1) MPI_Waitall(count, requests, MPI_STATUSES_IGNORE);
  for (int tag = 0; rank == 1 && tag < count; tag++) EXPECT(values[tag] == tag);
}

static void send_head_to_head(void) {
  enum { messages = 1500 };
  static int buffer[eager_bytes / sizeof(int)];
  for (buffer[0] = 0; buffer[0] < messages; buffer[0]++) {
    MPI_Send(buffer, eager_bytes, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD);
  }
  for (int each = 0; each < messages; each++) {
    MPI_Recv(buffer, eager_bytes, MPI_BYTE, 1 - rank, MPI_ANY_TAG, MPI_COMM_WORLD,
             MPI_STATUS_IGNORE);
    EXPECT(buffer[0] == each);
  }
}

int main(void) {
  begin(MPI_THREAD_SINGLE);
  receive_unexpected_backwards(0);
  receive_unexpected_backwards(MPI_ANY_SOURCE);
  post_backwards();
  send_head_to_head();
  return end();
}
