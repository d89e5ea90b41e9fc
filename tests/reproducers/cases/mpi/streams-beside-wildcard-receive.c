// Serial output: rank 0 takes one rank's planes after another's. Meanwhile it has a receive open
// for an error report from any rank, except with an argument.
#include "job.h"

enum { plane_bytes = 32 << 10, planes = 12800 };  // 400 MiB from each rank

int main(int count, char**) {
  begin();
  char* plane = calloc(1, plane_bytes);
  const long before = own_mebibytes("VmHWM:");
  MPI_Request report = MPI_REQUEST_NULL;
  if (rank == 0 && count == 1)
    MPI_Irecv(NULL, 0, MPI_BYTE, MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &report);
  for (int i = 0; rank > 0 && i < planes; i++)
    MPI_Send(plane, plane_bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
  for (int from = 1; rank == 0 && from < ranks; from++) {
    for (int i = 0; i < planes; i++) {
      MPI_Recv(plane, plane_bytes, MPI_BYTE, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      if (from == 1 && i % 16 == 0) usleep(5000);  // as for a write
    }
  }
  if (report != MPI_REQUEST_NULL) MPI_Cancel(&report);
  MPI_Wait(&report, MPI_STATUS_IGNORE);
  const long growth = own_mebibytes("VmHWM:") - before;
  if (rank == 0 && growth < 256) puts("rank 0 needs under 256 MiB more");
  if (rank == 0 && growth >= 256) printf("rank 0 needs %ld MiB more\n", growth);
  MPI_Finalize();
}
