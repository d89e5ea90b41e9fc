# A script runs a model twice. In the first run n1 is drained after its rank has written its restart file, its agent dies, and its slurmd is being restarted when that run ends. n1 stays in the allocation, and its disk is sound.
# Rule: the second run starts, and each rank reads its own file. In a control run slurmd is back before the end.
. "$CASES/chain.bash"
start_slurm 3
line="ferry run --bind-to none --spares 1 --rejoin manual -n 2 $MODEL"
echo "$line; $NEXT; until test -e back; do sleep 0.1; done; sleep 3; $line" >script
submit --nodes=3
write_restarts 0 1
agent=$(status nodes 1 pid)
"$FERRY" drain n1 >>"$DRAINS" 2>&1 || fail "set-up: the drain failed: $(drain_complaint)"
slurmd=$(<"$SCRATCH/slurmd-1")
nsenter --target "$slurmd" --net --mount --uts sh -c "touch '$PWD/entered'; until test -e '$PWD/back'; do sleep 0.1; done; exec slurmd -D -N n1" >/dev/null 2>&1 &
await 10 test -e entered
sleep 3
kill "$slurmd"
await 20 is_over "$slurmd"
kill -KILL "$agent"
! control || { touch back; sleep 3; }
touch orders/stop
await 90 test -e next || fail "set-up: the run has not ended well: $(tail -1 "$ERR")"
touch back
echo true >orders/order.0
await 40 eval '[[ ! -e orders/order.0 ]] || ! job_runs'
job_runs || fail "the second run is refused: $(tail -1 "$ERR")"
read_restarts 0 1
