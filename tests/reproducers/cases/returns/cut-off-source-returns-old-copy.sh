# With standing agents, a rank moves twice. The second source is cut off as that move commits, until the job has ended with 0.
# Rule: its outdated copy changes nothing on the first node. In a control run it is cut off after the move.
# The first node's agent is restarted only to save the 40 s after which it forgets the job.
. "$CASES/standing.bash"
export FERRY_HOLD_POINTS=$TOP/points
mkdir points
make_site 3
use_standing_agents
on $N0 'mkdir run; echo finished >run/state'
start_job --host "$HOSTS" -n 1 --spares 2
rank 0 true
ferry move 0 --to $N1 >>"$DRAINS" 2>&1 || fail "set-up: the first move failed: $(drain_complaint)"
rank 0 'rm state; echo "day 5" >restart.5; sync -f .'
control || touch "$FERRY_HOLD_POINTS/destination.request"
ferry move 0 --to $N2 >>"$DRAINS" 2>&1 &
if control; then
  await 30 on $N1 '! ls -d .ferry-store-*' >/dev/null 2>&1
else
  await 30 test -e "$FERRY_HOLD_POINTS/destination.request.held" || fail "set-up: the second move did not reach its commit"
fi
cut_off $N1
rm -f "$FERRY_HOLD_POINTS"/*
await 20 grep -rqs "rank 0 from $N1: runs here" "$TOP" "$FERRY_HOME" || fail "set-up: the second move did not commit"
rank 0 'rm restart.5; echo "day 18" >restart.18; echo finished >state; sync -f .'
control || on $N1 'ls -d .ferry-store-*' >/dev/null || fail "set-up: the source was stopped too late"
end_job
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(tail -1 "$ERR")"
before=$(on $N0 'grep -r . run | sort')
kill_nodes $N0
start_agent $N0
connect $N1
await 60 on $N1 '! ls -d .ferry-store-*' >/dev/null 2>&1
after=$(on $N0 'grep -r . run | sort')
[[ $after == "$before" ]] || fail "the job ended with 0 and left [$before], which then became [$after]"
ok
