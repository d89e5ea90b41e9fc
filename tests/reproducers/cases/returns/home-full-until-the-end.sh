# The user's home is full from before a drain until after the job's end. The drained node is off then, so ferry says to run `ferry recover` when it is back. The user makes room, and does so.
# Rule (store-records.md): a store is on record, so recover brings it home, or the next job is refused. In a control run the home is never full.
. "$CASES/store.bash"
mkdir -m 700 "$FERRY_HOME"
mount -t tmpfs -o size=16M,mode=700,uid=$OWNER home "$FERRY_HOME"
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart; sync -f .'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
cp -al "$FERRY_HOME/jobs" "$FERRY_HOME/snapshot-1" # so that a removal frees no room
cp -al "$FERRY_HOME/keys" "$FERRY_HOME/snapshot-2"
control || cat /dev/zero >"$FERRY_HOME/filler"
ferry drain $N0 >>"$DRAINS" 2>&1 || { ! control && ok; fail "set-up: the drain failed"; }
rank 0 'echo "day 18" >restart; sync -f .'
switch_off $N0
end_job
control || ((JOB_STATUS == 0)) || ok
rm -f "$FERRY_HOME/filler"
connect $N0
recover
[[ $(at_home) != "day 18" ]] && next_job_runs && fail "the job ended with 0, recover exited $RECOVER_STATUS, and the next job ran on \"$(at_home)\": $SAID"
ok
