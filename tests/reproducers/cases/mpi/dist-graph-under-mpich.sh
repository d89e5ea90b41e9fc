# NO DRAIN: under MPICH, MPI_Dist_graph_create of a graph in which a rank is its own neighbour. NO_SELF=1 leaves that edge out.
# Rule: as under mpiexec, every rank has the neighbours that were named.
. "$CASES/other_mpis.bash"
build_with mpich
if control; then under_its_mpiexec -n 2 ./program; else launch "${NODE_COUNT:-2}" -n 2 ./program; fi
must_be_right "0 wrong" "0 wrong"
