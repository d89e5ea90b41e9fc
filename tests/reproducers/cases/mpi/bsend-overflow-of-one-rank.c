#include "job.h"

static char message[1 << 20], room[3 << 19];

int main(void) {
  begin();
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Buffer_attach(room, sizeof room);
  alarm(10);
  int sent = 0;
  while (rank == 0 && !MPI_Bsend(message, sizeof message, MPI_BYTE, 1, 0, MPI_COMM_WORLD)) sent++;
  MPI_Bcast(&sent, 1, MPI_INT, 0, MPI_COMM_WORLD);
  while (rank == 1 && sent-- > 0)
    MPI_Recv(message, sizeof message, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 0) puts("the full buffer was reported");
  MPI_Finalize();
}
