# NO DRAIN: as barrier-behind-isends-hangs, under MPICH, Intel MPI and Open MPI 5.
# Rule: each job ends with 0 on a node of 400 MiB.
# SECONDS: 300
. "$HERE/cases/memory/memory-limit.inc"
. "$HERE/cases/mpi/other_mpis.bash"
control && skip "barrier-behind-isends-hangs has the control"
make_cgroup 400
for mpi in mpich intel openmpi5; do
  NAME=barrier-behind-isends-hangs build_with $mpi
  (echo $BASHPID >"$CGROUP/cgroup.procs" && launch 1 --timeout 90 -n 3 ./program; exit $JOB_STATUS)
  JOB_STATUS=$?
  ((JOB_STATUS != 110)) || fail "$mpi: no end within 90 s: $(complaint)"
  check_job "16000 records"
done
ok
