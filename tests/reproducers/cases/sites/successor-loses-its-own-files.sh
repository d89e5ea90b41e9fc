# A drained first node is replaced by a machine on which the user has staged the same input and restart file for another job.
# The moved rank rewrites its restart file, and removes its input. Rule: the new machine's own files are still there, under some name.
# In a control run the first node is not replaced.
. "$CASES/disks.bash"
make_site 3
HOSTS=$N0,$N1
for node in $N0 $N2; do on $node 'mkdir run; echo forcing >run/input; echo "day 0" >run/restart'; done
start_job -n 1 --spares 1
rank 0 true
must_drain $N0
switch_off $N0
control || ferry replace $N0 $N2 >>"$DRAINS" 2>&1 || fail "set-up: $(tail -1 "$DRAINS")"
rank 0 'echo "day 9" >restart; rm input'
end_job
on $N2 'grep -rq forcing . && grep -rq "day 0" .' || fail "status $JOB_STATUS, and the new machine has only [$(on $N2 'grep -r . run')]: $(last_said)"
ok
