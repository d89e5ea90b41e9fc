// Rank 1 sends a strided column, which rank 0 receives as a plain array.
#include "job.h"

int main(void) {
  begin();
  enum { length = 100000 };
  static double field[2 * length];
  MPI_Datatype column;
  MPI_Type_vector(length, 1, 2, MPI_DOUBLE, &column);
  MPI_Type_commit(&column);
  field[2 * length - 2] = 7;
  if (rank == 1) MPI_Send(field, 1, column, 0, 0, MPI_COMM_WORLD);
  if (rank == 0) MPI_Recv(field, length, MPI_DOUBLE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 0) printf("got %g\n", field[length - 1]);
  MPI_Type_free(&column);
  MPI_Finalize();
}
