// Rank 0 waits for rank 2, which takes 6 s, in MPI_Waitall and on a communicator of its own.
#include "job.h"

enum { record_bytes = 32 << 10, records = 8000 };

static char record[record_bytes];

int main(void) {
  begin();
  MPI_Comm own;
  MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &own);
  const long before = own_mebibytes("VmHWM:");
  for (int i = 0; rank == 1 && i < records; i++)
    MPI_Send(record, record_bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
  if (rank == 2) sleep(6);
  if (rank == 2) MPI_Send(NULL, 0, MPI_BYTE, 2, 0, own);
  if (rank == 0) {
    MPI_Request request;
    MPI_Irecv(NULL, 0, MPI_BYTE, 0, 0, own, &request);
    MPI_Waitall(1, &request, MPI_STATUSES_IGNORE);
    for (int i = 0; i < records; i++)
      MPI_Recv(record, record_bytes, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    const long growth = own_mebibytes("VmHWM:") - before;
    growth < 128 ? puts("rank 0 needs under 128 MiB more")
                 : printf("rank 0 needs %ld MiB more\n", growth);
  }
  MPI_Finalize();
}
