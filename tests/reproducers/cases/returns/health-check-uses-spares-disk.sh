# Each node has a scratch disk that no rank uses, and that ferry-health-disk checks. The rank is drained, and the disk of its new node fails.
# Rule: MUST NOT HARM; the job goes on, and ends with 0. In a control run there is no health command.
. "$CASES/site.bash"
MOUNT=,errors=remount-ro make_site 3
health=(--health-command "ferry-health-disk $DISK")
control && health=()
WORK=$TOP start_job -n 1 --spares 2 --rejoin manual "${health[@]}"
rank 0 true
sleep 2
must_drain $N0 --to $N1
stop_disk $N1
sleep 12
ferry drain $N1 >>"$DRAINS" 2>&1
DRAIN_STATUS=$?
try_rank 0 "echo running"
end_job
check_job running
((DRAIN_STATUS == 0)) || fail "the drain exited with $DRAIN_STATUS: $(drain_complaint)"
ok
