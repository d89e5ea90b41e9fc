#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  static int numbers[100000];
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  numbers[99999] = rank + 1;
  MPI_Allreduce(MPI_IN_PLACE, numbers, 100000, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  printf("%d\n", numbers[99999]);
  MPI_Finalize();
}
