// Rank 1 sends 180 MB of short messages and then puts a flag, for which rank 0 waits with plain
// loads.
#include "job.h"

enum { record_bytes = 30000, records = 6000 };

static char record[record_bytes];
static MPI_Request sends[records];

int main(void) {
  static volatile int flag;
  const int one = 1;
  MPI_Win window;
  begin();
  MPI_Win_create((void*)&flag, sizeof flag, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    for (int i = 0; i < records; i++)
      MPI_Isend(record, record_bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &sends[i]);
    MPI_Put(&one, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
    MPI_Win_flush(0, window);
    MPI_Waitall(records, sends, MPI_STATUSES_IGNORE);
  } else {
    for (int naps = 0; naps < 50 && !flag; naps++) usleep(100000);
    puts(flag ? "the flag came" : "no flag in 5 s");
    for (int i = 0; i < records; i++)
      MPI_Recv(record, record_bytes, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  MPI_Finalize();
}
