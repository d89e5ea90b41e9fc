// Rank 0 sends up to 10,000 messages of 8 KiB a second from a constant buffer, and frees each
// request.
#include "job.h"

enum { message_bytes = 8 << 10 };

int main(void) {
  begin();
  if (rank == 1) rewrite(600);
  static char message[message_bytes], last[message_bytes] = {1};
  ready();
  const long before = own_mebibytes("VmHWM:");
  if (rank == 0) {
    for (double next = 0; access(stop_file, F_OK) != 0; next = MPI_Wtime() + 100e-6) {
      while (MPI_Wtime() < next) continue;
      MPI_Request request;
      MPI_Isend(message, message_bytes, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &request);
      MPI_Request_free(&request);
      for (int found, look = 0; look < 3; look++)
        MPI_Iprobe(MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    }
    MPI_Send(last, message_bytes, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
    const long growth = own_mebibytes("VmHWM:") - before;
    growth < 256 ? puts("rank 0 needs under 256 MiB more")
                 : printf("rank 0 needs %ld MiB more\n", growth);
  } else {
    while (!*message)
      MPI_Recv(message, message_bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  MPI_Finalize();
}
