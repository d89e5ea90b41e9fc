# A first node is replaced by a machine that has the same staged input. Another job of the user runs there, in another directory. The first job ends.
# Rule (files-go-home.md): no running job uses these names, so the result goes to the successor, and the status is the job's. In a control run the other job has ended.
. "$CASES/store.bash"
make_site 3
for node in $N0 $N2; do on $node 'mkdir run elsewhere; echo mesh >run/input'; done
"${AS[@]}" mkdir other
WORK=$DISK/elsewhere HOSTS=$N2 ORDERS=$TOP/other start_job --job other -n 1
ORDERS=$TOP/other rank 0 true
! control || ORDERS=$TOP/other end_job
HOSTS=$N0,$N1 start_job --job model -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain --job model $N0
rank 0 'echo 42 >result'
switch_off $N0
ferry replace --job model $N0 $N2 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
end_job
((JOB_STATUS == 0)) && on $N2 'test -s run/result' || fail "the job ended with $JOB_STATUS: $(tail -1 "$ERR")"
ok
