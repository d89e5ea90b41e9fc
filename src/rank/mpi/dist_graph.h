// MPICH's MPI_Dist_graph_create probes for a list of edges from any source, and then receives from
// any source. A rank's message to itself can come between the two, which gives wrong neighbours.
#pragma once

namespace ferry::rank::mpi {

// From now on ferry exchanges the edges, with the handles and constants of MPICH.
void take_over_dist_graph_create();

}  // namespace ferry::rank::mpi
