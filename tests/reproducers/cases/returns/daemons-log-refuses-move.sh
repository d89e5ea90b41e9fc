# Only the first machine has a directory /var/local/monitor with the mode 777, in which a daemon of root's appends to its log. The job has nothing to do with it.
# Rule (local-files.md): MUST MOVE. The user has no files in that root. In a control run the daemon is silent during the job.
AS_USER=1
. "$CASES/machines.bash"
make_machines 2
inside $N0 sh -ec 'mkdir -m 777 /var/local/monitor; echo started >/var/local/monitor/log'
sleep 1
WORK=$TOP start_job -n 1 --spares 1 "${SHARED[@]}"
rank 0 'echo "day 9" >/scratch/log'
control || inside $N0 sh -c 'echo fine >>/var/local/monitor/log'
ferry drain $N0 >>"$DRAINS" 2>&1 || fail "the drain exited with $?: $(drain_complaint)"
rank 0 'cat /scratch/log'
end_job
must_not_harm "day 9"
