# NO DRAIN: one thread waits by MPI_Waitany, while another polls and is often preempted. It is a race.
# Rule: each call names a request that has completed.
build
launch 1 -n 4 ./program "${SECONDS_TO_RUN:-6}" 1
sed -i 's/^[0-9]* calls$/done/' "$OUT"
must_be_right done
