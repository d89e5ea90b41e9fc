// Rank 0 names every edge, among them a double one and one from a rank to itself. Rank 2 has none.
#include <mpi.h>
#include <stdio.h>

static void print_graph(int rank, const int* weights) {
  int sources[] = {0, 1}, degrees[] = {3, 1}, destinations[] = {1, 1, 0, 0};
  int in, out, weighted, from[4], to[4], from_weights[4] = {0}, to_weights[4] = {0};
  MPI_Comm graph;
  MPI_Dist_graph_create(MPI_COMM_WORLD, rank == 0 ? 2 : 0, sources, degrees, destinations, weights,
                        MPI_INFO_NULL, 0, &graph);
  MPI_Dist_graph_neighbors_count(graph, &in, &out, &weighted);
  MPI_Dist_graph_neighbors(graph, in, from, from_weights, out, to, to_weights);
  int in_sum = 0, out_sum = 0;  // the order of neighbours is not defined
  for (int i = 0; i < in; ++i) in_sum += (from[i] + 1) * (weighted ? from_weights[i] : 1);
  for (int i = 0; i < out; ++i) out_sum += (to[i] + 1) * (weighted ? to_weights[i] : 1);
  printf("%d %d: in %d %d out %d %d\n", rank, weighted, in, in_sum, out, out_sum);
  MPI_Comm_free(&graph);
}

int main(void) {
  int rank, weights[] = {1, 10, 100, 1000};
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  print_graph(rank, rank == 0 ? weights : MPI_WEIGHTS_EMPTY);
  print_graph(rank, MPI_UNWEIGHTED);
  return MPI_Finalize();
}
