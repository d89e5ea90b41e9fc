# NO DRAIN: a put follows 180 MB of short messages to a rank that does not call MPI.
# Rule: it arrives within 5 s, as under mpirun on one node.
build
launch 2 -n 2 ./program
must_be_right "the flag came"
