# SALLOC_NO_KILL is set only within an allocation that was made without it. A drained node goes down.
# Rule: if the drain exits with 0, the job outlasts the node. In a control run salloc has the variable too.
. "$CASES/control.inc"
build idle.c
start_slurm 3
control || unset SALLOC_NO_KILL
salloc --quiet --nodes=3 env SALLOC_NO_KILL=set ferry run --bind-to none --spares 1 -n 2 ./program >"$OUT" 2>"$ERR" </dev/null &
JOB=$!
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
if ferry drain n1 >>"$DRAINS" 2>&1; then
  power_off 1
  set_state n1 DOWN
else
  control && fail "the drain failed: $(drain_complaint)"
fi
[[ $(squeue -h -j 1 -o %T) == RUNNING ]] || fail "\"$(tail -1 "$DRAINS")\", but Slurm then ended the job"
finish
must_be_right "${BOTH[@]}"
