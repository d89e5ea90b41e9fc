# A rank writes its restart file, and its node's standing agent gets SIGTERM, drains and exits. The job ends with 0, and the agent is started again. The node's disk is sound, and has the right file.
# Rule: the next job of the chain runs. In a control run the agent is back before the end.
. "$CASES/standing.bash"
make_site 2
use_standing_agents
on $N0 'mkdir run'
start_job --host $HOSTS -n 1 --spares 1 --rejoin manual
rank 0 'echo "day 18" >restart; sync -f .'
kill -TERM "$(ferry status --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["nodes"][0]["pid"])')"
await 60 is_idle $N0 || fail "set-up: the agent stays"
! control || start_agent $N0
end_job
control || start_agent $N0
[[ $JOB_STATUS == 0 && $(at_home) == "day 18" ]] || fail "set-up: the job ended with $JOB_STATUS"
ferry run --launcher none --key "$TOP/key" --host $HOSTS --spares 1 -n 1 cat "$DISK/run/restart" >>"$OUT" 2>"$ERR"
JOB_STATUS=$?
must_be_right "day 18"
