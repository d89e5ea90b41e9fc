# With standing agents, the first node of a detached job is drained, and its agent is restarted, as by a reboot. The job then succeeds.
# Rule (files-go-home.md: "it also happens while no launcher is attached"): the result comes home by itself, or by `ferry recover`. In a control run the agent stays.
. "$CASES/standing.bash"
make_site 2
use_standing_agents
on $N1 'mkdir run'
job_runs() { :; }
leave_store --host "$HOSTS" --detach
control || { kill_nodes $N0; start_agent $N0; }
touch "$ORDERS/stop"
await 30 grep -rqs 'ends with status 0' "$TOP/logs-$N1" || fail "set-up: the job has not succeeded"
is_home() { [[ $(at_home) == "day 18" ]]; }
await 15 is_home || recover --key "$TOP/key"
is_home || fail "the job has succeeded, but home has \"$(at_home)\", and recover exited $RECOVER_STATUS: $SAID"
ok
