// Rank 0 waits for rank 2, which takes 20 s, or until rank 1 has sent rank 0 all its records.
#include "job.h"

enum { record_bytes = 32 << 10, records = 8000 };

static char record[record_bytes];

int main(void) {
  begin();
  const long before = own_mebibytes("VmHWM:");
  for (int i = 0; rank == 1 && i < records; i++)
    MPI_Send(record, record_bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
  if (rank == 1) close(creat("sent", 0644));
  for (int naps = 0; rank == 2 && naps < 200 && access("sent", F_OK) != 0; naps++) usleep(100000);
  if (rank == 2) MPI_Send(NULL, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
  if (rank == 0) {
    MPI_Recv(NULL, 0, MPI_BYTE, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int i = 0; i < records; i++)
      MPI_Recv(record, record_bytes, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    const long growth = own_mebibytes("VmHWM:") - before;
    growth < 128 ? puts("rank 0 needs under 128 MiB more")
                 : printf("rank 0 needs %ld MiB more\n", growth);
  }
  MPI_Finalize();
}
