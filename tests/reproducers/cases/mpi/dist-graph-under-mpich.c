#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

// A ring in which each rank is also its own neighbour, unless NO_SELF is set.
int main(void) {
  int rank, size, wrong = 0, degree = getenv("NO_SELF") ? 2 : 3;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int round = 0; round < 200; ++round) {
    int to[] = {(rank + size - 1) % size, (rank + 1) % size, rank}, weights[] = {1, 2, 3};
    int in, out, weighted;
    MPI_Comm graph;
    MPI_Dist_graph_create(MPI_COMM_WORLD, 1, &rank, &degree, to, weights, MPI_INFO_NULL, 0, &graph);
    MPI_Dist_graph_neighbors_count(graph, &in, &out, &weighted);
    wrong += in != degree || out != degree;
    MPI_Comm_free(&graph);
  }
  printf("%d wrong\n", wrong);
  return MPI_Finalize();
}
