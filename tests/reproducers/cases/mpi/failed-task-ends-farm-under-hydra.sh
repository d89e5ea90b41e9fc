# NO DRAIN: MPICH's mpiexec starts a farm of tasks that use no MPI. One fails at once. ferry's stand-in is first on PATH.
# Rule: the other finishes, as under MPICH's own mpiexec. WITH=intel takes Intel MPI.
. "$CASES/other_mpis.bash"
NAME=serial-tool-joins-the-job build_with "${WITH:-mpich}"
PATH=$MPI/bin:$PATH
control || PATH=$(dirname "$FERRY")/../lib/ferry/launchers:$PATH
I_MPI_PIN=0 mpiexec -n 2 sh -c '[ $PMI_RANK = 1 ] || exit 3; sleep 4; echo 42 >result' >"$OUT" 2>"$ERR"
JOB_STATUS=$?
((JOB_STATUS == 3)) || fail "the job ended with $JOB_STATUS: $(complaint)"
[[ -e result ]] || fail "the healthy task was killed: $(complaint)"
ok
