# A drained first node is replaced by a machine that has the output of last week's run, under the name that this job writes.
# Rule: the job ends with 0, and its output has that name, as on a spare if the first node is gone. In a control run the new machine is empty.
. "$CASES/disks.bash"
make_site 3
HOSTS=$N0,$N1
on $N0 'mkdir run'
control || on $N2 'mkdir run; echo "last week" >run/result; touch -d "last week" run/result'
start_job -n 1 --spares 1
rank 0 true
must_drain $N0
switch_off $N0
ferry replace $N0 $N2 >>"$DRAINS" 2>&1 || fail "set-up: $(tail -1 "$DRAINS")"
rank 0 'echo today >result'
must_end_well
on $N2 'grep -q today run/result' || fail "status 0 with last week's result"
ok
