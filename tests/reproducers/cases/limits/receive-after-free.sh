# NO DRAIN: under Intel MPI, a persistent receive is started after its communicator has been freed.
# Rule: as under mpiexec, it gets the message that had already arrived.
. "$CASES/intel.bash"
build_with_intel_mpi
launch 1 -n 2 ./program
must_be_right "got 7"
