# NO DRAIN: a script sends SIGTERM to its mpiexec, so that the program saves its state and ends. That takes 4 s. ferry's stand-in is first on PATH.
# Rule: the state is saved, as under MPICH's own mpiexec, which passes the signal on and waits. WITH=intel takes Intel MPI.
. "$CASES/other_mpis.bash"
build_with "${WITH:-mpich}"
PATH=$MPI/bin:$PATH
control || PATH=$(dirname "$FERRY")/../lib/ferry/launchers:$PATH
I_MPI_PIN=0 mpiexec -n 2 ./program >"$OUT" 2>"$ERR" &
JOB=$!
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
kill -TERM $JOB
wait $JOB
JOB_STATUS=$?
[[ $(grep -c 'has saved' "$OUT") == 2 ]] || fail "the ranks were killed in their checkpoint, and the status is $JOB_STATUS: $(complaint)"
ok
