# A job takes its nodes from PBS, which by default ends a job that loses one.
# Rule: the drain empties the node, and does not say that it may lose power. A control run has --assume-no-kill.
. "$CASES/../operator/operator.bash"
build idle.c
make_ssh_hosts 3
printf '10.9.0.1%s\n' 0 1 2 >"$SCRATCH/granted"
export PBS_JOBID=1.server PBS_NODEFILE=$SCRATCH/granted
NODES=(--ssh "$SSH" --spares 1 "${SHARED_DISK[@]}" $(control && echo --assume-no-kill))
start -n 2 ./program
if order drain 10.9.0.11; then control || fail "exit 0: $(last_words)"; else ! control || fail "$(last_words)"; fi
node_is 10.9.0.11 drained || fail "the node is not drained: $(last_words)"
finish
must_be_right "${BOTH[@]}"
