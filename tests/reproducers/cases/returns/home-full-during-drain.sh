# The user's home is full for the few seconds of a drain. It has room again long before the job is killed and requeued, with `ferry recover` first.
# Rule (store-records.md): a store is on record, so recover brings it home, or the next job is refused. In a control run the home is never full.
. "$CASES/store.bash"
mkdir -m 700 "$FERRY_HOME"
mount -t tmpfs -o size=16M,mode=700,uid=$OWNER home "$FERRY_HOME"
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart; sync -f .'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
control || cat /dev/zero >"$FERRY_HOME/filler"
ferry drain $N0 >>"$DRAINS" 2>&1 || { ! control && ok; fail "set-up: the drain failed"; }
sleep 3
rm -f "$FERRY_HOME/filler"
rank 0 'echo "day 18" >restart; sync -f .'
await 12 has_record
has_record() { true; }
kill_job
recover
[[ $(at_home) != "day 18" ]] && next_job_runs && fail "recover exited $RECOVER_STATUS, and the next job ran on \"$(at_home)\": $SAID"
ok
