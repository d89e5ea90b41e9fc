# The job's --wdir leads through a symbolic link, as /scratch often does. The rank writes its restart file there, and is drained. The node reboots, and a prolog copies the first restart file over the rank's.
# Rule: the status is not 0 while the prolog's file has the name. In a control run --wdir is the real path.
. "$CASES/site.bash"
make_site 2
ln -s "$DISK" scratch
WORK=$TOP/scratch/run
control && WORK=$DISK/run
on $N0 'mkdir run; echo "day 0" >first; cp first run/restart; sleep 0.05'
on $N1 'mkdir run'
start_job -n 1 --spares 1 --rejoin manual
rank 0 'echo "day 9" >restart; sync restart'
must_drain $N0
lose_power $N0
on $N0 'cp first run/restart'
connect $N0
end_job
((JOB_STATUS != 0)) || on $N0 'grep -q "day 9" run/restart' || fail "status 0, and the node has $(on $N0 'grep -r day .')"
ok
