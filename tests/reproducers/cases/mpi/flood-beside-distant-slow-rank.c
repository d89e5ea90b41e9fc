#include "job.h"

enum { record_bytes = 4000, records = 80000 };

static char record[record_bytes];
static MPI_Request sends[records];

// Rank 3 sends rank 0 its records. A token goes from `first` down to rank 0, which awaits it first.
static void flood(int first) {
  const long before = own_mebibytes("VmHWM:");
  for (int i = 0; rank == 3 && i < records; i++)
    MPI_Isend(record, record_bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &sends[i]);
  if (rank == 3) MPI_Waitall(records, sends, MPI_STATUSES_IGNORE);
  if (rank == 2 && first == 2) sleep(5);
  if (rank < first) MPI_Recv(NULL, 0, MPI_BYTE, rank + 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank > 0 && rank <= first) MPI_Send(NULL, 0, MPI_BYTE, rank - 1, 0, MPI_COMM_WORLD);
  const long growth = own_mebibytes("VmHWM:") - before;
  if (rank == 0 && first < 3)
    growth < 128 ? puts("under 128 MiB more") : printf("%ld MiB more\n", growth);
  for (int i = 0; rank == 0 && i < records; i++)
    MPI_Recv(record, record_bytes, MPI_BYTE, 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
}

// With an argument, no rank is slow.
int main(int count, char**) {
  begin();
  flood(count > 1 ? 0 : 2);
  flood(3);
  if (rank == 0) puts("all received");
  return MPI_Finalize();
}
