# With standing agents, a moved rank removes a file, and its node hangs. `ferry recover --gone` gives that node's copy up.
# The file is written again. The node wakes, and `ferry recover --host` asks it for its copy.
# Rule: the copy's output comes home, and the file stays. In a control run the node's agent is a new one.
. "$CASES/standing.bash"
make_site 3
use_standing_agents
for node in $N0 $N1; do on $node 'mkdir run; echo finished >run/state'; done
start_job --host "$HOSTS" -n 2 --spares 1 --node-timeout 6
rank 0 true
must_drain $N0 --to $N2
exec 7<"$(path_on $N0 run/state)"
rank 0 'rm state; echo old >output.18; sync -f .'
await 10 has_record || fail "set-up: the job has no record"
signal_nodes STOP $N2
cut_off $N2
wait $JOB
exec 7<&-
recover --gone $N2 || fail "set-up: recover exited $RECOVER_STATUS: $SAID"

on $N0 'rm run/state; echo finished >run/state'
connect $N2
if control; then
  kill_nodes $N2
  start_agent $N2
else
  signal_nodes CONT $N2
  await 60 grep -rqs "files: those of $N0" "$TOP/logs-$N2" || fail "set-up: the holder did not offer its copy"
fi
recover --host "$HOSTS" --launcher none --key "$TOP/key" --local-dir "$DISK/run"
names=$(on $N0 'cd run; echo *')
[[ $names == "output.18 state" && $RECOVER_STATUS == 0 ]] || fail "recover exited $RECOVER_STATUS, and home has $names: $SAID"
ok
