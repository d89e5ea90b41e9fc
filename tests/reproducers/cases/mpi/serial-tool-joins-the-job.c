// Sums the numbers from 1 to 100, each rank its share. One that is alone sums them all.
#include <mpi.h>
#include <stdio.h>

int main(int count, char** arguments) {
  int rank, ranks, sum = 0;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  int factor = 1;
  if (count > 1) sscanf(arguments[1], "%d", &factor);
  for (int number = 1 + rank; number <= 100; number += ranks) sum += factor * number;
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  printf("%d\n", sum);
  return MPI_Finalize();
}
