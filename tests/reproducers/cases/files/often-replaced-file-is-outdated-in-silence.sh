# On a well-filled spare, the model replaces its restart file by a rename three times a second, and then writes a marker. The marker arrives, the restart file stays old, and ferry does not say so.
# Rule (early-copies.md): the file gets a copy, or ferry names it. In a control run the spare has room to hold the file open.
# Cause: note_busy (early_copies.cpp) gives a reason only for a file that is changing, and not for one that is gone at each round.
# SECONDS: 300
. "$CASES/files.bash"
control && DISK_SIZE=256M
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 "until [ -e $SHARED/over ]; do echo 'day 9' >draft; mv draft restart; sleep 0.3; done &
  sleep 1; echo 9 >done"
comes_true 30 'test -e done' || fail "set-up: the marker does not come"
is_told_or_new() { grep -q "old version.*run/restart" "$ERR" || at_home 'grep -q "day 9" restart'; }
await 20 is_told_or_new || silent=1
touch "$SHARED/over"
sleep 1
end_job
[[ -z ${silent:-} ]] || fail "20 s after the marker the script still reads day 0, and ferry has not named the file"
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(said)"
ok
