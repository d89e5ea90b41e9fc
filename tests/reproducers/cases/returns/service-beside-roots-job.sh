# A job of root's works in /data/run, on the system disk. A service keeps its state in /data/service, which the job never touches. The node is drained and rebooted, and the service starts again.
# Rule: MUST MOVE. The job ends with 0, and the service's directory has only its own file. A control run has no drain.
AS_USER=0
. "$CASES/machines.bash"
make_machines 2
for node in $N0 $N1; do inside $node mkdir -p /data/run /data/service; done
WORK=/data/run start_job -n 1 --spares 1 --rejoin manual "${SHARED[@]}"
rank 0 'echo "day 9" >field'
on $N0 'echo tuesday >/data/service/state'
control || { must_drain $N0; kill_nodes $N0; renew_boot_id $N0; }
on $N0 'echo friday >/data/service/state'
rank 0 'cat field'
end_job
found=$(on $N0 'cat /data/service/*' | xargs)
[[ $JOB_STATUS == 0 && $found == friday ]] || fail "the job ended with $JOB_STATUS, and the service has \"$found\""
must_move "day 9"
