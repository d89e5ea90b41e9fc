# A step of plain srun runs beside a job with --hand-back. Slurm drains a node that both use.
# Rule: the step is not killed. A control run has no --hand-back.
. "$CASES/control.inc"
build idle.c
start_slurm 3
export OPTION=--hand-back
control && OPTION=
salloc --quiet --nodes=3 sh -c '
  srun --overlap -N1 -n1 -w n1 sh -c "touch stepping; until [ -e stop ]; do sleep 0.1; done; touch stepped" &
  ferry run --bind-to none --spares 1 -n 2 $OPTION ./program && wait' >"$OUT" 2>"$ERR" </dev/null &
JOB=$!
await 30 test -e ready -a -e stepping || fail "set-up: the job did not get ready: $(complaint)"
set_state n1 DRAIN
await 40 node_is n1 drained || fail "set-up: n1 was not drained"
control || await 40 grep -q 'handed' "$ERR" || fail "set-up: no hand-back was tried"
grep -q 'handed n1 back' "$ERR" && fail "n1 was handed back under a step that ran there"
finish
[[ -e stepped ]] || fail "the step was killed"
must_be_right "${BOTH[@]}"
