// Two ranks send each other buffered messages until the buffer is full, and only then receive.
#include "job.h"

enum { message_bytes = 1 << 20, buffer_bytes = 3 * message_bytes / 2 };

static char message[message_bytes];

int main(void) {
  begin();
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Buffer_attach(malloc(buffer_bytes), buffer_bytes);
  alarm(10);
  int sent = 0, coming;
  while (MPI_Bsend(message, message_bytes, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD) == MPI_SUCCESS)
    sent++;
  MPI_Sendrecv(&sent, 1, MPI_INT, 1 - rank, 1, &coming, 1, MPI_INT, 1 - rank, 1, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
  while (coming-- > 0)
    MPI_Recv(message, message_bytes, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 0) puts("the full buffer was reported");
  MPI_Finalize();
}
