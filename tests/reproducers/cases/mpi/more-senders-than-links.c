// Serial output in short messages: rank 0 takes the field of one rank after another.
#include <sys/resource.h>

#include "job.h"

enum { row_bytes = 16 << 10, rows = 4096 };  // 64 MiB from each rank

int main(void) {
  if (atoi(getenv("FERRY_RANK") ?: "1") == 0) setrlimit(RLIMIT_NOFILE, &(struct rlimit){42, 42});
  begin();
  char* row = calloc(1, row_bytes);
  const long before = own_mebibytes("VmHWM:");
  for (int i = 0; rank > 0 && i < rows; i++)
    MPI_Send(row, row_bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
  for (int from = 1; rank == 0 && from < ranks; from++)
    for (int i = 0; i < rows; i++)
      MPI_Recv(row, row_bytes, MPI_BYTE, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  const long growth = own_mebibytes("VmHWM:") - before;
  if (rank == 0 && growth < 256) puts("rank 0 needs under 256 MiB more");
  if (rank == 0 && growth >= 256) printf("rank 0 needs %ld MiB more\n", growth);
  MPI_Finalize();
}
