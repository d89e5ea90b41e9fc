# The drained first node has no agent. The holder shuts down: it takes no more logins, and waits for its agent, whose drain finds no room. The job ends meanwhile.
# Rule (automation.md): the agent exits when its node is drained, so not with the only copy while the launcher comes for it. In a control run it has no SIGTERM.
. "$CASES/store.bash"
make_site 3
on $N0 'mkdir run; echo "day 0" >run/restart; sync -f .'
start_job -n 1 --spares 2 --rejoin manual
rank 0 true
must_drain $N2
must_drain $N0
rank 0 'echo "day 18" >restart; sync -f .'
kill_nodes $N0
touch "$SCRATCH/off-$N1"
agent=$(ferry status --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["nodes"][1]["pid"])')
control || kill -TERM "$agent" || fail "set-up: the holder has no agent"
sleep 2
end_job
[[ $(at_home) == "day 18" ]] || fail "the job ended with $JOB_STATUS and \"$(at_home)\" at home: $(grep -m1 'may hold' "$ERR" || tail -1 "$ERR")"
ok
