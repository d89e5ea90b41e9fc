# Three nodes of Slurm's, with two ranks that count SIGUSR1. n2 is spare.
. "$CASES/control.inc"
build warning-signal-in-move.c
start_slurm 3
mkdir holds
export FERRY_HOLD_POINTS=$PWD/holds
salloc --quiet --nodes=3 ferry run --bind-to none --spares 1 -n 2 ./program >"$OUT" 2>"$ERR" &
JOB=$!
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
await 10 node_is n2 spare

# warn_all_but NODE: Slurm signals the job, but that node's slurmd stands still until `warn_late_node`.
warn_all_but() {
  LATE=$1
  kill -STOP "$(<"$SCRATCH/slurm/$LATE.pid")"
  scancel --signal=USR1 1 &
  for node in n0 n1 n2; do [[ $node == "$LATE" ]] || await_warning $node; done
}
warn_late_node() { kill -CONT "$(<"$SCRATCH/slurm/$LATE.pid")"; await_warning "$LATE"; }
await_warning() {
  await 8 grep -qs 'Slurm has sent this node signal 10' "$FERRY_HOME/logs/$1.log" || fail "the agent of $1 has not noted the signal"
}
# A repeat that is on its way comes before the answer to this command's roll call.
settle() { await 15 test -e signalled; "$FERRY" status >/dev/null; }
