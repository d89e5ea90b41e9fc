# MUST MOVE: under MPICH, MPI_Bsend to a rank that waits for a frozen rank is delayed and not refused.
# Rule: rank 3 is frozen for 10 s, and the peak of each rank grows by under 256 MiB.
. "$CASES/other_mpis.bash"
NODES=(--local 5 --spares 1)
NAME=flood-behind-distant-freeze build_with mpich
start -n 4 ./program buffered
sleep 1
drain 3 --method stop-and-copy --bandwidth 60MB/s
finish
must_move "each rank needs under 256 MiB more"
