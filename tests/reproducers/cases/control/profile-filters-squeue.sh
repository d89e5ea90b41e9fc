# The user's profile has SQUEUE_PARTITION, and the job runs in another partition. Slurm suspends it for longer than the node timeout.
# Rule: after `scontrol resume` the job ends with 0 and the undisturbed output. A control run sets no variable.
. "$CASES/control.inc"
build idle.c
start_slurm 2
scontrol create PartitionName=debug Nodes=n0
control || profile=(SINFO_PARTITION=debug SQUEUE_PARTITION=debug SCANCEL_PARTITION=debug)
env "${profile[@]}" salloc --quiet --partition=all --nodes=2 ferry run --bind-to none -n 2 --node-timeout 5 ./program >"$OUT" 2>"$ERR" </dev/null &
JOB=$!
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
scontrol suspend 1 || fail "set-up: Slurm does not suspend"
has_judged() { grep -qE 'waiting for as long as Slurm|was lost' "$ERR"; }
await 70 has_judged || fail "the launcher has not noticed the suspension"
scontrol resume 1
finish
must_be_right "${BOTH[@]}"
