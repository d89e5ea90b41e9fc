// A persistent receive of 4 numbers gets a message of 8. MPI_Waitany must report that.
#include <mpi.h>
#include <stdio.h>
int main(int argc, char** argv) {
  int level, rank, numbers[8] = {0}, which, class;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (rank == 0) {
    MPI_Send(numbers, 8, MPI_INT, 1, 0, MPI_COMM_WORLD);
  } else {
    MPI_Request request;
    MPI_Status status;
    MPI_Recv_init(numbers, 4, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
    MPI_Start(&request);
    MPI_Error_class(MPI_Waitany(1, &request, &which, &status), &class);
    puts(class == MPI_ERR_TRUNCATE ? "truncated" : class == MPI_SUCCESS ? "success" : "other");
  }
  return MPI_Finalize();
}
