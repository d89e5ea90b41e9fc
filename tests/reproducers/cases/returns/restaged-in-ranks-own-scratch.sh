# The job begins in a shared directory, and its rank writes a restart file on the node's disk. It is drained. The node reboots, and a prolog copies the first restart file over the rank's.
# Rule: the status is not 0 while the prolog's file has the name. In a control run the job begins in that file's directory.
. "$CASES/site.bash"
make_site 2
WORK=$TOP
control && WORK=$DISK/run
on $N0 'mkdir run; echo "day 0" >first; cp first run/restart; sleep 0.05'
start_job -n 1 --spares 1 --rejoin manual
rank 0 "cd '$DISK/run'; echo 'day 9' >restart; sync restart"
must_drain $N0
lose_power $N0
on $N0 'cp first run/restart'
connect $N0
end_job
((JOB_STATUS != 0)) || on $N0 'grep -q "day 9" run/restart' || fail "status 0, and the node has $(on $N0 'grep -r day .')"
ok
