# NO DRAIN: while a rank waits for a slow peer, another peer's short messages do not pile up in it.
# Rule: its peak grows by under 128 MiB, as under mpirun on one node.
build
launch 1 -n 3 ./program
must_be_right "rank 0 needs under 128 MiB more"
