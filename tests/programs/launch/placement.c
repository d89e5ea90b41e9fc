// Prints what MPI lets a rank see of its placement: the ranks that share its node, its place in a
// graph that may be reordered, and a sum that depends on the order of its terms.
#include "../defects/defect.h"

int main(void) {
  begin();
  MPI_Comm node, ring;
  int node_size, ring_rank, degree = 1;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  MPI_Comm_size(node, &node_size);
  MPI_Dist_graph_create(MPI_COMM_WORLD, 1, &rank, &degree, &right, &degree, MPI_INFO_NULL, 1,
                        &ring);
  MPI_Comm_rank(ring, &ring_rank);
  double sum = (rank % 2 == 0 ? 1e16 : 1.0) * (rank % 3 == 0 ? -1 : 1) + 0.3 * rank;
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  const char* const local_rank = getenv("MPI_LOCALRANKID");
  EXPECT(local_rank != NULL);
  printf("rank %d is %d in the ring, one of %d on its node, sum %a\n", rank, ring_rank, node_size,
         sum);
  return MPI_Finalize();
}
