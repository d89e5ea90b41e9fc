# Slurm takes n1 back in a script's first run. slurmctld is being restarted when the second run begins.
# Rule (returning-nodes.md: "The script's next `ferry run` ... uses the nodes that are left"): the second run waits for it, as srun does. In a control run Slurm takes nothing, and slurmctld is down as long.
. "$CASES/chain.bash"
start_slurm 4
line="ferry run --bind-to none --spares 1 -n 3 --hand-back $MODEL"
echo "$line; $NEXT; until test -e down; do sleep 0.1; done; $line" >script
submit --nodes=4
write_restarts 0 1 2
take_back n1
next_run
controller=$(<"$SCRATCH/slurm/slurmctld.pid")
kill "$controller" && await 20 is_over "$controller" || fail "set-up: slurmctld has not ended"
touch down
sleep 22
on 4 unshare --uts sh -c 'hostname controller; exec slurmctld -D' >>"$SCRATCH/slurm/controller.txt" 2>&1 &
echo true >orders/order.0
await 60 eval '[[ ! -e orders/order.0 ]] || ! job_runs'
job_runs || fail "the second run has failed: $(tail -2 "$ERR")"
read_restarts 0 1 2
