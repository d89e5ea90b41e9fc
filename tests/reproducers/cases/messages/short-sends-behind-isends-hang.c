// Rank 1 begins 150 MiB of sends of 32 KiB, and then makes 20 MB of blocking sends of 2000 bytes,
// which every MPI buffers. Rank 0 receives all that after a barrier.
#include <mpi.h>
#include <stdio.h>

enum { records = 4800, record_bytes = 32768, notes = 10000, note_bytes = 2000 };
static char record[record_bytes], note[note_bytes];
static MPI_Request requests[records];

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 1) {
    for (int i = 0; i < records; i++)
      MPI_Isend(record, record_bytes, MPI_BYTE, 0, 1, MPI_COMM_WORLD, &requests[i]);
    for (int i = 0; i < notes; i++) MPI_Send(note, note_bytes, MPI_BYTE, 0, 2, MPI_COMM_WORLD);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    for (int i = 0; i < records; i++)
      MPI_Recv(record, record_bytes, MPI_BYTE, 1, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int i = 0; i < notes; i++)
      MPI_Recv(note, note_bytes, MPI_BYTE, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    printf("%d records\n", records);
  }
  if (rank == 1) MPI_Waitall(records, requests, MPI_STATUSES_IGNORE);
  MPI_Finalize();
}
