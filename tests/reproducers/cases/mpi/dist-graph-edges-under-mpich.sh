# NO DRAIN: under MPICH, MPI_Dist_graph_create with weights and without, and with another rank's edges.
# Rule: as under mpiexec, every rank has the neighbours and weights that were named.
. "$CASES/other_mpis.bash"
build_with mpich
if control; then under_its_mpiexec -n 3 ./program; else launch 2 -n 3 ./program; fi
must_be_right "0 1: in 2 2100 out 3 122" "1 1: in 2 11 out 1 1000" "2 1: in 0 0 out 0 0" \
  "0 0: in 2 3 out 3 5" "1 0: in 2 2 out 1 1" "2 0: in 0 0 out 0 0"
