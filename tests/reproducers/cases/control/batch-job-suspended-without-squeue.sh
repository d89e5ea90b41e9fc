# Slurm suspends a batch job for longer than the node timeout, while a rank runs on in a second allocation. The agents have no squeue.
# Rule: after `scontrol resume` the job ends with 0 and the undisturbed output. A control run suspends nothing.
. "$CASES/control.inc"
build idle.c
start_slurm 2
sbatch --quiet --nodes=2 --ntasks-per-node=2 --output="$OUT" --error="$ERR" --wrap 'ferry run --assume-no-kill --bind-to none -n 2 --node-timeout 5 --agent-prefix "env PATH=/nowhere" --no-spread --hand-back --rejoin auto ./program; echo $? >status'
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
set_state n1 DRAIN
await 40 grep -q 'handed n1 back' "$ERR" || fail "set-up: n1 was not handed back"
set_state n1 RESUME
await 40 node_is n1 spare || fail "set-up: n1 did not return"
ferry move 1 --to n1 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
control || { scontrol suspend 1 || fail "set-up: Slurm does not suspend"; await 25 grep -q 'ends with status' "$FERRY_HOME/logs/n1.log" && fail "n1 has ended the job"; scontrol resume 1; }
touch stop
await 30 test -s status || fail "the job has not ended"
JOB_STATUS=$(<status)
must_be_right "${BOTH[@]}"
