# NO DRAIN: with `--mca btl tcp,self`, two ranks of one node count on 100 MiB of messages of 32 KiB being buffered.
# Rule: the job ends with 0 on a node of 1000 MiB.
. "$HERE/cases/memory/memory-limit.inc"
build
make_cgroup 1000
(
  echo $BASHPID >"$CGROUP/cgroup.procs"
  launch 1 --timeout 60 --mca btl tcp,self --mca btl_tcp_if_include lo -n 2 ./program
  exit $JOB_STATUS
)
JOB_STATUS=$?
((JOB_STATUS != 110)) || fail "no end within 60 s: $(complaint)"
must_be_right "3200 records"
