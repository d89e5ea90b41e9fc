#include "job.h"

enum { record_bytes = 4000, records = 50000 };

static char record[record_bytes];
static MPI_Win window;

static void take_lock(void) {
  int value;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window);
  MPI_Get(&value, 1, MPI_INT, 1, 0, 1, MPI_INT, window);
  MPI_Win_flush(1, window);
}

// With an argument, rank 1's receive names no source.
int main(int count, char**) {
  begin();
  int* value;
  MPI_Win_allocate(sizeof *value, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &value, &window);
  if (rank == 2) take_lock();
  ready();
  for (int i = 0; rank == 2 && i < records; i++)
    MPI_Send(record, record_bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
  if (rank == 0) take_lock();
  if (rank != 1) MPI_Win_unlock(1, window);
  for (int i = 0; rank == 0 && i < records; i++)
    MPI_Recv(record, record_bytes, MPI_BYTE, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 0) MPI_Send(NULL, 0, MPI_BYTE, 1, 1, MPI_COMM_WORLD);
  if (rank == 1)
    MPI_Recv(NULL, 0, MPI_BYTE, count > 1 ? MPI_ANY_SOURCE : 0, 1, MPI_COMM_WORLD,
             MPI_STATUS_IGNORE);
  if (rank == 1) puts("all received");
  MPI_Win_free(&window);
  return MPI_Finalize();
}
