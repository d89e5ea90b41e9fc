#include "job.h"

enum { message_bytes = 1 << 20, buffer_bytes = 3 * message_bytes / 2 };

static char message[message_bytes];

static int send_to(int peer) {
  return MPI_Bsend(message, message_bytes, MPI_BYTE, peer, 0, MPI_COMM_WORLD) == MPI_SUCCESS;
}

int main(int count, char**) {
  begin();
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Buffer_attach(malloc(buffer_bytes), buffer_bytes);
  int sent = 0, coming = 1;
  if (rank == 2) {
    if (count == 1) sleep(8);
    close(creat("awake", 0644));
  } else {
    if (rank == 1) send_to(2);
    while (send_to(1 - rank)) sent++;
    puts(access("awake", F_OK) == 0 ? "failed at last" : "failed too early");
    MPI_Sendrecv(&sent, 1, MPI_INT, 1 - rank, 1, &coming, 1, MPI_INT, 1 - rank, 1, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
  }
  while (coming-- > 0)
    MPI_Recv(message, message_bytes, MPI_BYTE, rank != 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Finalize();
}
