#include "job.h"

enum { record_bytes = 4000, records = 40000 };

static char record[record_bytes];
static MPI_Request sends[records];

// With an argument, rank 0 posts its receive from rank 1 only after the epoch.
int main(int count, char**) {
  begin();
  int* value;
  MPI_Win window;
  MPI_Win_allocate(sizeof *value, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &value, &window);
  MPI_Group all, other;
  MPI_Comm_group(MPI_COMM_WORLD, &all);
  MPI_Group_incl(all, 1, (int[]){2 - rank}, &other);
  if (rank == 2) {
    for (int i = 0; i < records; i++)
      MPI_Isend(record, record_bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &sends[i]);
    const int sent = records;
    MPI_Win_start(other, 0, window);
    MPI_Put(&sent, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
    MPI_Win_complete(window);
    MPI_Waitall(records, sends, MPI_STATUSES_IGNORE);
  } else if (rank == 1) {
    MPI_Recv(NULL, 0, MPI_BYTE, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Send(NULL, 0, MPI_BYTE, 0, 1, MPI_COMM_WORLD);
  } else {
    MPI_Request reply;
    if (count == 1) MPI_Irecv(NULL, 0, MPI_BYTE, 1, 1, MPI_COMM_WORLD, &reply);
    MPI_Win_post(other, 0, window);
    close(creat("ready", 0644));
    MPI_Win_wait(window);
    if (count > 1) MPI_Irecv(NULL, 0, MPI_BYTE, 1, 1, MPI_COMM_WORLD, &reply);
    for (int i = 0; i < *value; i++)
      MPI_Recv(record, record_bytes, MPI_BYTE, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Send(NULL, 0, MPI_BYTE, 1, 1, MPI_COMM_WORLD);
    MPI_Wait(&reply, MPI_STATUS_IGNORE);
    printf("%d received\n", *value);
  }
  MPI_Win_free(&window);
  return MPI_Finalize();
}
