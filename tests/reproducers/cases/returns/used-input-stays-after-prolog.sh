# A drained node reboots with its disk, and its prolog copies the same tasks in again. Only then does the rank work them off, and remove each.
# Rule: a second run finds no task, as under mpirun. A control run has no drain or reboot, but the same copy.
. "$CASES/site.bash"
make_site 2
mkdir tasks; for task in 1 2 3; do echo $task >tasks/$task; done
on $N0 "mkdir run; echo grid >run/grid; cp -r '$TOP/tasks' run; sync -f ."
work='for task in $(ls tasks); do cat tasks/$task >>results; rm tasks/$task; done'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
control || { must_drain $N0; [[ -n ${STAYS_UP:-} ]] || kill_nodes $N0; }
on $N0 "${PROLOG:-cp -r '$TOP/tasks' run}"
sleep 2
rank 0 "$work"
end_job
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(complaint)"
start_job -n 1 --spares 1
rank 0 "$work"
end_job
results=$(on $N0 'cat run/results' | xargs)
[[ $results == "1 2 3" ]] || fail "status $JOB_STATUS, and the results are $results: $(tail -1 "$ERR")"
ok
