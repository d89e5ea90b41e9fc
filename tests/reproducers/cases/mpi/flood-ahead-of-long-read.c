#include "job.h"

enum { record_bytes = 4000, records = 60000, table_bytes = 1 << 20 };

static char record[record_bytes], table[table_bytes];
static MPI_Request sends[records];

// With an argument, the table is short.
int main(int count, char**) {
  begin();
  if (rank == 0) {
    const long before = own_mebibytes("VmHWM:");
    MPI_Isend(table, count > 1 ? 8 : table_bytes, MPI_BYTE, 1, 1, MPI_COMM_WORLD, sends);
    sleep(10);
    const long growth = own_mebibytes("VmHWM:") - before;
    growth < 128 ? puts("under 128 MiB more") : printf("%ld MiB more\n", growth);
    for (int i = 0; i < records; i++)
      MPI_Recv(record, record_bytes, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Wait(sends, MPI_STATUS_IGNORE);
  } else {
    for (int i = 0; i < records; i++)
      MPI_Isend(record, record_bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &sends[i]);
    MPI_Recv(table, table_bytes, MPI_BYTE, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Waitall(records, sends, MPI_STATUSES_IGNORE);
  }
  return MPI_Finalize();
}
