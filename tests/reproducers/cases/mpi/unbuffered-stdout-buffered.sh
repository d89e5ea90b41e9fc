# NO DRAIN: a program that has made stdout unbuffered before MPI_Init keeps it so.
# Rule: the output is that under mpirun.
build
launch 1 -n 1 ./program
must_be_right "[child]" 7
