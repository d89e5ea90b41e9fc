# Early copies of a log, a checkpoint and a new directory are on their way to a first node, whose script copies the whole root.
# Rule (early-copies.md): every name that the script finds there stays, so `cp -r` does not fail. In a control run the copies are not held.
. "$CASES/early.bash"
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart; echo one >run/log'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
control || touch "$FERRY_HOLD_POINTS/early.staged"
rank 0 'echo "day 9" >restart; echo two >>log; mkdir 9; echo 9 >9/field'
control || await_point early.staged
names=$(on $N0 'find . ! -name ".ferry-store-draft-*"')
rm -f "$FERRY_HOLD_POINTS"/early.staged*
await_at_home 9/field 9
rank 0 'echo 1 >later'
await_at_home later 1
on $N0 "ls -d ${names//$'\n'/ }" >/dev/null 2>"$SCRATCH/vanished" || fail "$(head -1 "$SCRATCH/vanished")"
end_job
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(complaint)"
ok
