# `scancel --signal=XCPU`, as `sbatch --signal` sends it, comes while the health commands run.
# Rule: no healthy node is drained. A control run sends no signal.
. "$CASES/control.inc"
build idle.c
start_slurm 3
salloc --quiet --nodes=3 ferry run --bind-to none --spares 1 -n 2 --health-command 'sleep 3' --health-period 0.1 \
  sh -c 'trap "" XCPU; exec ./program' >"$OUT" 2>"$ERR" </dev/null &
JOB=$!
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
control || scancel --signal=XCPU 1
sleep 8
states=$(node_states)
[[ $states != *drain* ]] || fail "$states; $(grep -m1 health "$ERR")"
finish
must_be_right "${BOTH[@]}"
