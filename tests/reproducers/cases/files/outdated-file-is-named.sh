# The script has a checkpoint open, which the rank then rewrites in place. It can get no early copy, so a later read there finds the old version.
# Rule (early-copies.md): ferry names that file while the job runs, and no other. The new version comes at the job's end.
. "$CASES/files.bash"
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
at_home "exec <restart; : >$SHARED/begun; until [ -e $SHARED/over ]; do sleep 0.1; done" &
await 20 test -e "$SHARED/begun"
rank 0 'echo "day 9" >restart; echo 9 >done'
await 40 grep -q "old version.*$DISK/run/restart (it was rewritten in place" "$ERR" || fail "ferry does not name the file: $(said)"
touch "$SHARED/over"
end_job
! grep -q "run/done" "$ERR" || fail "ferry names the marker too: $(said)"
[[ "$JOB_STATUS $(at_home 'cat restart')" == "0 day 9" ]] || fail "status $JOB_STATUS, and restart has $(at_home 'cat restart')"
ok
