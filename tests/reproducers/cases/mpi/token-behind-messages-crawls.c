#include "job.h"

enum { record_bytes = 4000, records = 75000 };

static char record[record_bytes];

// With an argument, rank 0 takes the token from any source.
int main(int count, char**) {
  begin();
  ready();
  if (rank == 2) {
    for (int i = 0; i < records; i++)
      MPI_Send(record, record_bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
    MPI_Send(NULL, 0, MPI_BYTE, 1, 1, MPI_COMM_WORLD);
  } else if (rank == 1) {
    MPI_Request token;
    MPI_Irecv(NULL, 0, MPI_BYTE, 2, 1, MPI_COMM_WORLD, &token);
    for (int has_come = 0; !has_come; MPI_Test(&token, &has_come, MPI_STATUS_IGNORE)) sleep(8);
    MPI_Send(NULL, 0, MPI_BYTE, 0, 1, MPI_COMM_WORLD);
  } else {
    MPI_Recv(NULL, 0, MPI_BYTE, count > 1 ? MPI_ANY_SOURCE : 1, 1, MPI_COMM_WORLD,
             MPI_STATUS_IGNORE);
    for (int i = 0; i < records; i++)
      MPI_Recv(record, record_bytes, MPI_BYTE, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    puts("all received");
  }
  return MPI_Finalize();
}
