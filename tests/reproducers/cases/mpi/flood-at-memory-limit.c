// Rank 0 waits for a message from any rank, which rank 2 sends when the file `stop` exists.
// Meanwhile rank 1 sends it 1 GB.
#include "job.h"

enum { record_bytes = 32 << 10, records = 32000 };

static int record[record_bytes / sizeof(int)];

int main(void) {
  begin();
  ready();
  for (record[0] = 0; rank == 1 && record[0] < records; record[0]++)
    MPI_Send(record, record_bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
  while (rank == 2 && access("stop", F_OK) != 0) usleep(50000);
  if (rank == 2) MPI_Send(NULL, 0, MPI_BYTE, 0, 1, MPI_COMM_WORLD);
  if (rank == 0) {
    MPI_Recv(NULL, 0, MPI_BYTE, MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    int in_order = 0;
    for (int i = 0; i < records; i++) {
      MPI_Recv(record, record_bytes, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      in_order += record[0] == i;
    }
    printf("%d in order\n", in_order);
  }
  return MPI_Finalize();
}
