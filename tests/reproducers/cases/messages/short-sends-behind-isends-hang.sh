# NO DRAIN: blocking sends of 2000 bytes follow 150 MiB of MPI_Isend, and are received after a barrier.
# Rule: the job ends with 0 on a node of 600 MiB.
. "$HERE/cases/memory/memory-limit.inc"
build
make_cgroup 600
(echo $BASHPID >"$CGROUP/cgroup.procs" && launch 1 --timeout 60 -n 2 ./program; exit $JOB_STATUS)
JOB_STATUS=$?
((JOB_STATUS != 110)) || fail "no end within 60 s: $(complaint)"
must_be_right "4800 records"
