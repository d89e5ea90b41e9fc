# MUST MOVE: under Open MPI 5, short messages do not pile up in a rank that waits for a frozen rank's neighbour.
# Rule: rank 3 is frozen for 10 s, and the peak of each rank grows by under 256 MiB.
. "$CASES/other_mpis.bash"
NODES=(--local 5 --spares 1)
build_with openmpi5
start -n 4 ./program
sleep 1
drain 3 --method stop-and-copy --bandwidth 60MB/s
finish
must_move "each rank needs under 256 MiB more"
