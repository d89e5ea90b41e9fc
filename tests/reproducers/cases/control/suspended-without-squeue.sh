# Slurm suspends a second allocation for longer than the node timeout. The agents have no squeue, as in a container.
# Rule: after `scontrol resume` the job ends with 0 and the undisturbed output. A control run suspends nothing.
. "$CASES/control.inc"
build idle.c
start_slurm 2
salloc --quiet --nodes=2 --ntasks-per-node=2 ferry run --bind-to none -n 2 --node-timeout 5 --agent-prefix "env PATH=/nowhere" --no-spread --hand-back --rejoin manual ./program >"$OUT" 2>"$ERR" </dev/null &
JOB=$!
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
set_state n1 DRAIN
await 40 grep -q 'handed n1 back' "$ERR" || fail "set-up: n1 was not handed back"
set_state n1 RESUME
sbatch --quiet --nodelist=n1 --cpus-per-task=2 --output=/dev/null --wrap 'exec ferry rejoin --job program' || fail "set-up: no second allocation"
await 40 node_is n1 spare || fail "set-up: n1 did not return"
ferry move 1 --to n1 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
control || { scontrol suspend 2 || fail "set-up: Slurm does not suspend"; await 15 is_over $JOB; scontrol resume 2; }
finish
must_be_right "${BOTH[@]}"
