# A node's disk takes an error just after the rank has written its restart file. The node is drained and rebooted. The job ends with no further write, before the node's standing agent is back.
# Rule (files-go-home.md): for a node that is up but cannot take the files, they are kept, and `ferry recover` brings them back. In a control run the node is still off at the end.
. "$CASES/standing.bash"
MOUNT=,errors=remount-ro,commit=600
make_site 2
use_standing_agents
on $N0 'mkdir run; echo "day 0" >run/restart; sync -f .'
start_job --host $HOSTS -n 1 --spares 1
rank 0 'echo "day 18" >draft; mv draft restart'
break_disk $N0
must_drain $N0
rank 0 'sync restart .'
switch_off $N0
unmount_disk $N0
mount_disk $N0
[[ $(at_home) != "day 18" ]] || fail "set-up: the disk has lost nothing"
control || connect $N0
end_job
connect $N0
start_agent $N0
recover
seen=$(ferry run --launcher none --key "$TOP/key" --host $N0 -n 1 cat "$DISK/run/restart" 2>>"$ERR") || ok
[[ $seen == "day 18" ]] || fail "the job ended with $JOB_STATUS, recover with $RECOVER_STATUS, and the next job read \"$seen\": $(grep -m1 'is gone' "$ERR")"
ok
