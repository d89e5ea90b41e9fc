// Two ranks wait for 50 MiB of sends to each other, and only then receive them.
#include "../job.h"

enum { records = 1600, record_bytes = 32 << 10 };

static char record[record_bytes];
static MPI_Request sends[records];

int main(void) {
  begin();
  for (int i = 0; i < records; i++)
    MPI_Isend(record, record_bytes, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, &sends[i]);
  MPI_Waitall(records, sends, MPI_STATUSES_IGNORE);
  for (int i = 0; i < records; i++)
    MPI_Recv(record, record_bytes, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 0) puts("all received");
  return MPI_Finalize();
}
