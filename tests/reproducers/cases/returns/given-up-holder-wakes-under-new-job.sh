# With standing agents, a moved rank's node hangs. The job is stopped, and `ferry recover --gone` gives that node's copy up.
# The user starts again from the first node's restart file. The hung node wakes while that job runs.
# Rule: the old job changes no file of the new one. In a control run the node stays hung.
. "$CASES/standing.bash"
make_site 3
use_standing_agents
for node in $N0 $N1; do on $node 'mkdir run; echo "day 0" >run/restart'; done
start_job --host "$HOSTS" -n 2 --spares 1 --node-timeout 6
rank 0 true
must_drain $N0 --to $N2
rank 0 'echo "day 18 of the old job" >restart; echo old >output.18; sync -f .'
await 10 has_record || fail "set-up: the job has no record"
signal_nodes STOP $N2
cut_off $N2
wait $JOB
recover --gone $N2 || fail "set-up: recover exited $RECOVER_STATUS: $SAID"

ORDERS=$TOP/later-orders
"${AS[@]}" mkdir "$ORDERS"
start_job --host $N0 -n 1
rank 0 'grep -r . .'
before=$(on $N0 'grep -r . run')
if ! control; then
  connect $N2
  signal_nodes CONT $N2
  await 30 on $N2 '! ls -d .ferry-store-*' >/dev/null 2>&1
fi
after=$(on $N0 'grep -r . run')
end_job
[[ $after == "$before" ]] || fail "the new job, which ended with $JOB_STATUS and wrote nothing, had [$before] and then [$after]"
ok
