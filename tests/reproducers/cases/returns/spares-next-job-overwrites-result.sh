# A rank writes its result and is drained, and its first node's standing agent is stopped. The job ends with 0. Another job runs on the spare, in a directory of the same path. The agent is started again, and the user runs `ferry recover`.
# Rule: as under mpirun, the first node keeps the first job's result. In a control run the agent stays.
. "$CASES/standing.bash"
make_site 2
use_standing_agents
for node in $N0 $N1; do on $node 'mkdir run'; done
start_job --host $HOSTS -n 1 --spares 1
rank 0 'echo first >result'
must_drain $N0
control || kill_nodes $N0
end_job
((JOB_STATUS == 0)) || fail "set-up: the job ended with $JOB_STATUS"
start_job --host $N1 -n 1
try_rank 0 'echo second >result'
end_job
control || start_agent $N0
recover
on $N0 'grep -rqx first .' || on $N1 'grep -rqx first .' ||
  fail "recover exited $RECOVER_STATUS, the first job's result is on no node, and its file reads \"$(on $N0 'cat run/result')\": $SAID"
ok
