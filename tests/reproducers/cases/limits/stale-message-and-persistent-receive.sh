# NO DRAIN: under Intel MPI, a message that nobody has received turns up in the next communicator of a rank that has had a persistent receive.
# Rule: the job does what it does under mpiexec.
. "$CASES/intel.bash"
build_with_intel_mpi
launch 1 -n 2 ./program
must_be_right "round 1 got 1" "round 2 got 2"
