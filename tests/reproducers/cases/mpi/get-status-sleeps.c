// Each rank looks at an open receive after each of 50,000 small pieces of work, in three ways.
#include "job.h"

enum { looks = 50000 };

static int look(MPI_Request request, int way) {
  int found, index;
  MPI_Status status;
  if (way == 0) MPI_Request_get_status_all(1, &request, &found, &status);
  if (way == 1) MPI_Request_get_status_any(1, &request, &index, &found, &status);
  if (way == 2) MPI_Request_get_status_some(1, &request, &found, &index, &status);
  return found;
}

int main(void) {
  begin();
  MPI_Request request;
  MPI_Irecv(NULL, 0, MPI_INT, (rank + 1) % ranks, 0, MPI_COMM_WORLD, &request);
  int done = 0;
  for (const double start = MPI_Wtime(); done < 3 * looks && MPI_Wtime() - start < 40; done++) {
    for (volatile int work = 0; work < 500; work++) continue;
    look(request, done / looks);
  }
  MPI_Allreduce(MPI_IN_PLACE, &done, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
  MPI_Send(NULL, 0, MPI_INT, (rank + ranks - 1) % ranks, 0, MPI_COMM_WORLD);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (rank == 0) printf("%d looks\n", done);
  MPI_Finalize();
}
