// Two ranks send each other 100 MiB in messages of 32 KiB, and only then receive them. Open MPI
// buffers messages of that size on TCP.
#include <mpi.h>
#include <stdio.h>

enum { records = 3200, record_bytes = 32768 };
static char record[record_bytes];

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int i = 0; i < records; i++)
    MPI_Send(record, record_bytes, MPI_BYTE, 1 - rank, 1, MPI_COMM_WORLD);
  for (int i = 0; i < records; i++)
    MPI_Recv(record, record_bytes, MPI_BYTE, 1 - rank, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 0) printf("%d records\n", records);
  MPI_Finalize();
}
