// Buffered sends with requests keep their order among other sends, and a persistent one outlives
// its datatype and its communicator.
#include "defect.h"

enum { count = 50000, room = 8 << 20 };

int main(void) {
  begin();
  MPI_Buffer_attach(malloc(room), room);
  MPI_Comm communicator;
  MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
  MPI_Datatype type = every_other(count);
  int *spread = zeros(2 * count), *plain = own_values(count), *received = zeros(4 * count);
  for (int index = 0; index < count; ++index) spread[2 * index] = value_of(-2, index);

  MPI_Request sends[3], receives[4];
  for (int each = 0; each < 4; ++each)
    MPI_Irecv(received + each * count, count, MPI_INT, left, 0, communicator, &receives[each]);
  MPI_Ibsend(plain, count, MPI_INT, right, 0, communicator, &sends[0]);
  MPI_Bsend(plain, count, MPI_INT, MPI_PROC_NULL, 0, communicator);
  MPI_Bsend_init(spread, 1, type, right, 0, communicator, &sends[1]);
  MPI_Send_init(plain, count, MPI_INT, right, 0, communicator, &sends[2]);
  MPI_Type_free(&type);
  MPI_Comm_free(&communicator);
  MPI_Start(&sends[1]);
  MPI_Waitall(2, sends, MPI_STATUSES_IGNORE);
  MPI_Startall(2, &sends[1]);
  for (int each = 0, index; each < 2; ++each) {
    MPI_Waitany(3, sends, &index, MPI_STATUS_IGNORE);
    EXPECT(index != MPI_UNDEFINED);
    MPI_Request_free(&sends[index]);
  }

  MPI_Waitall(4, receives, MPI_STATUSES_IGNORE);
  EXPECT(holds(received, count, 1, left) && holds(received + count, count, 1, -2));
  EXPECT(received[2 * count] + received[3 * count] == value_of(-2, 0) + value_of(left, 0));

  MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
  MPI_Bsend(plain, count, MPI_INT, right, 0, communicator);
  MPI_Recv(received, count, MPI_INT, left, 0, communicator, MPI_STATUS_IGNORE);
  MPI_Comm_disconnect(&communicator);
  return end();
}
