# NO DRAIN: under MPI_THREAD_MULTIPLE, a persistent receive gets a message that is too long.
# Rule: MPI_Waitany returns MPI_ERR_TRUNCATE.
build
launch 2 -n 2 ./program
must_be_right truncated
