# A job writes to a tmpfs. It ends while `ferry roll --reboot` has drained its first node and runs the command there. Then the reboot comes.
# Rule (outages.md, draining.md): a drained node may die at any time. In a control run the node goes down just before the job's end.
. "$CASES/site.bash"
make_site 2
clear_memory() { inside "$1" mount -t tmpfs -o mode=755,uid=$OWNER scratch "$DISK"; }
for node in $N0 $N1; do clear_memory $node; on $node 'mkdir run'; done
start_job -n 1 --spares 1
rank 0 true
ferry roll $N0 --reboot --exec "touch $TOP/patching; sleep 100" >>"$DRAINS" 2>&1 &
await 60 test -e patching || fail "set-up: the roll's command does not begin: $(drain_complaint)"
rank 0 'echo 42 >result'
! control || switch_off $N0
end_job
switch_off $N0
clear_memory $N0
connect $N0
recover
on $N0 'test -s run/result' || recover --gone $N0
on $N0 'test -s run/result' || on $N1 'test -s run/result' ||
  fail "the job ended with $JOB_STATUS, and its only output went into the memory of the node that the roll was rebooting"
ok
