# n1 is drained in a model's first run, and stays up. The second run uses it undisturbed. Then n1 fails, and the script's last step saves the other nodes' results.
# Rule: as after any node's loss, the step runs on the nodes that are left. In a control run n1 was never drained.
. "$CASES/chain.bash"
start_slurm 4
run="ferry run --bind-to none --spares 1 -n 3 $MODEL"
cat >script <<END
$run; $NEXT; $run; $NEXT
until test -e off; do sleep 0.1; done
ferry srun sh -c 'grep "part [02]" disk/restart || true'
END
submit --nodes=4
write_restarts 0 1 2
control || "$FERRY" drain n1 >>"$DRAINS" 2>&1 || fail "set-up: the drain failed: $(drain_complaint)"
next_run
write_restarts 0 1 2
next_run
set_state n1 DOWN
touch off
finish
must_be_right "part 0" "part 2"
