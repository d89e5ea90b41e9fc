// As PyPI's mpi4py wheels do: MPI 4.1's call if the library has it, and a fallback otherwise.
#include <mpi.h>
#include <stdio.h>
extern int MPI_Request_get_status_all(int, const MPI_Request*, int*, MPI_Status*)
    __attribute__((weak));
int main(void) {
  MPI_Init(NULL, NULL);
  MPI_Request request;
  MPI_Ibarrier(MPI_COMM_WORLD, &request);
  for (int done = 0; !done;) {
    if (MPI_Request_get_status_all)
      MPI_Request_get_status_all(1, &request, &done, MPI_STATUSES_IGNORE);
    else
      MPI_Request_get_status(request, &done, MPI_STATUS_IGNORE);
  }
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  puts("done");
  MPI_Finalize();
}
