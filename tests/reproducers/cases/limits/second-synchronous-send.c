// Two synchronous sends with one envelope. The receiver sets the first aside with MPI_Mprobe, and
// takes the second.
#include "job.h"

int main(void) {
  begin();
  int first = 1, second = 2, go = 0;
  if (rank == 0) {
    MPI_Request requests[2];
    MPI_Issend(&first, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, &requests[0]);
    MPI_Issend(&second, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, &requests[1]);
    alarm(20);
    MPI_Wait(&requests[1], MPI_STATUS_IGNORE);
    MPI_Send(&go, 1, MPI_INT, 1, 1, MPI_COMM_WORLD);
    MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
  } else {
    MPI_Message aside;
    MPI_Mprobe(0, 0, MPI_COMM_WORLD, &aside, MPI_STATUS_IGNORE);
    MPI_Recv(&second, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Recv(&go, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Mrecv(&first, 1, MPI_INT, &aside, MPI_STATUS_IGNORE);
    printf("got %d and %d\n", first, second);
  }
  return MPI_Finalize();
}
