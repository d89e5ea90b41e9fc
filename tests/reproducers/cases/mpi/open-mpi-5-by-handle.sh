# NO DRAIN: as mpi-by-handle, under Open MPI 5.
MPIS=openmpi5
. "$CASES/mpi-by-handle.sh"
