# Under salloc, a drained node reboots and stays in the allocation. Later the agent of the node with the ranks is killed.
# Rule: the launcher exits with 125. A control run kills the drained node's agent, with no reboot.
. "$CASES/control.inc"
build idle.c
SLURM_SETTINGS=ReturnToService=2 start_slurm 2
salloc --quiet --nodes=2 --ntasks-per-node=2 ferry run --bind-to none --spares 1 -n 2 --node-timeout 10 ./program >"$OUT" 2>"$ERR" </dev/null &
JOB=$!
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
ferry drain n0 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
victim=$(node_field n1 pid) || fail "set-up: the job gives no status"
if control; then kill -KILL "$(node_field n0 pid)"; else reboot_node 0; fi
job_runs || fail "the reboot has ended the job: $(complaint)"
if [[ -n ${POWER_OFF:-} ]] && ! control; then power_off 1; set_state n1 DOWN; else kill -KILL "$victim"; fi
await ${PATIENCE:-60} is_over $JOB || fail "no agent or rank is left, and the launcher waits: $(tail -1 "$ERR")"
wait $JOB
[[ $? == 125 ]] || fail "it ended with \"$(complaint)\""
ok
