# NO DRAIN: as mpi-by-handle, but under MPICH, and a module that is loaded with RTLD_DEEPBIND calls MPI_Init.
export DEEPBIND=1 MPIS=mpich
. "$CASES/mpi-by-handle.sh"
