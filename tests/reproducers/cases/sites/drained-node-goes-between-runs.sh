# A script stages a restart file on all nodes, and runs a model twice. `ferry drain n1` says that n1 may lose power. The first run ends, and only then n1 is switched off.
# Rule (README: the drain "returns when n0417 may lose power"): the second run reads the first one's files, or is refused. In a control run n1 is switched off before the first run ends.
. "$CASES/chain.bash"
start_slurm 4
line="ferry run --bind-to none --spares 1 -n 3 $MODEL"
echo "srun sh -c 'echo day 0 >disk/restart'; $line; $NEXT; until test -e off; do sleep 0.1; done; $line" >script
submit --nodes=4
write_restarts 0 1 2
"$FERRY" drain n1 >>"$DRAINS" 2>&1 && grep -q 'may lose power' "$DRAINS" || fail "set-up: the drain failed: $(drain_complaint)"
control || next_run
set_state n1 DOWN
sleep 2
power_off 1
! control || next_run
touch off
echo true >orders/order.0
await 40 eval '[[ ! -e orders/order.0 ]] || ! job_runs'
job_runs || ! grep -q n1 <(tail -1 "$ERR") || ok
read_restarts 0 1 2
