# A job ends well. While its first node gives the files their names, the spare loses power, and with it the rank's last, unsynced work.
# Rule: after `ferry recover`, the first node has what the job had at its end, and no shortened copy is called the job's.
# In a control run the rank syncs that work.
. "$CASES/store.bash"
MOUNT=,commit=600
make_site 2
leave_store
rank 0 'touch a; seq -f part.%g 4000 | xargs touch; echo "day 1" >log; touch lock; sync -f .'
rank 0 'echo "day 2" >>log; rm lock'
control && rank 0 'sync -f .'
await 10 has_record || fail "set-up: the job has no record"
victims=$(echo $(processes_on $N1) $JOB)
touch "$ORDERS/stop"
inside $N0 timeout 60 bash -c "until [[ -e '$DISK/run/a' ]]; do :; done; kill -STOP $victims; true" 2>/dev/null ||
  fail "set-up: no file came home"
kill -KILL $JOB
await 30 eval '! is_staging $N0' && [[ $(on $N0 'tail -1 run/log') == "day 2" ]] || fail "set-up: the return did not end"
lose_power $N1
connect $N1
on $N1 'ls .ferry-store-*/tree/run/log' >/dev/null || fail "set-up: the copy had gone"
kill_nodes $N0
recover
names=$(on $N0 'cd run; echo lo*')
[[ $names == log && $RECOVER_STATUS == 0 ]] || fail "recover exited $RECOVER_STATUS, and home has $names: $(grep -m1 'both are' <<<"$SAID")"
ok
