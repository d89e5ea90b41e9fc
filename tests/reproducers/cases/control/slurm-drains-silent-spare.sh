# Slurm sets a spare to DRAIN while its agent is paused.
# Rule: the node is drained once its agent answers again. A control run pauses nothing.
. "$CASES/control.inc"
build idle.c
start_slurm 3
salloc --quiet --nodes=3 ferry run --bind-to none --spares 1 -n 2 ./program >"$OUT" 2>"$ERR" </dev/null &
JOB=$!
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
await 10 node_is n2 spare
spare=$(node_field n2 pid)
control || { kill -STOP "$spare"; await 20 node_is n2 lost; }
set_state n2 DRAIN
await 20 grep -q 'n2 is drained' "$ERR" # as it must not be while it is silent
kill -CONT "$spare"
await 80 node_is n2 drained || fail "n2 is $(node_field n2 state), after \"$(tail -1 "$ERR")\""
finish
must_be_right "${BOTH[@]}"
