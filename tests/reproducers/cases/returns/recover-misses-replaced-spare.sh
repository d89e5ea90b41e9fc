# Each host has its own records. In a job with no launcher the spare is replaced, and a drain goes to the new machine. The job is later killed.
# Rule (store-records.md, recover(1)): the hosts need not share that directory, and `ferry recover` finishes the return. In a control run the spare is not replaced.
. "$CASES/store.bash"
make_site 3
HOSTS=$N0,$N1
"${AS[@]}" mkdir -p -m 700 "$FERRY_HOME" "$FERRY_HOME/returns"
for node in $N0 $N1 $N2; do inside $node mount -t tmpfs -o uid=$OWNER,mode=700 own "$FERRY_HOME/returns"; done
on $N0 'mkdir run; echo "day 0" >run/restart; sync -f .'
job_runs() { :; }
start_job -n 1 --spares 1 --detach
rank 0 true
control || { must_drain $N1; ferry replace $N1 $N2 >>"$DRAINS" 2>&1; } || fail "set-up: $(drain_complaint)"
must_drain $N0
rank 0 'echo "day 18" >restart; sync -f .'
kill_nodes $N0 $N1 $N2
recover || recover
[[ $(at_home) == "day 18" ]] || fail "all machines are up, and a second recover exited $RECOVER_STATUS with \"$(at_home)\" at home: $SAID"
ok
