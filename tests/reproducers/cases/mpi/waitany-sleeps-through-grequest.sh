# NO DRAIN: on a shared core, a thread completes the generalised request for which another waits by MPI_Waitany. A third is in MPI_Recv.
# Rule: at most one of five waits ends over 20 ms late.
build
taskset -pc "$(awk '{ print $39 }' /proc/self/stat)" $$ >/dev/null
while :; do :; done &
launch 1 -n 1 ./program
must_be_right prompt
