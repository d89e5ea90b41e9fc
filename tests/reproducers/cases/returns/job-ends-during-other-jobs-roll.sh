# A job that writes to a tmpfs has left its first node. It ends while another job's `ferry roll --reboot` holds that node and runs the command there. Then the reboot comes.
# Rule (files-go-home.md): the group's copy stays while a roll has closed its first node. In a control run the roll is the job's own.
. "$CASES/site.bash"
make_site 2
clear_memory() { inside "$1" mount -t tmpfs -o mode=755,uid=$OWNER scratch "$DISK"; }
for node in $N0 $N1; do clear_memory $node; on $node 'mkdir run'; done
"${AS[@]}" mkdir other
ORDERS=$TOP/other start_job --job other -n 1 --spares 1
ORDERS=$TOP/other rank 0 true
start_job --job model -n 1 --spares 1
rank 0 true
drained=model rolled=other
! control || drained=other rolled=model
must_drain --job $drained $N0 --stay-on
ferry roll --job $rolled $N0 --reboot --exec "touch $TOP/patching; sleep 100" >>"$DRAINS" 2>&1 &
await 60 test -e patching || fail "set-up: the roll's command does not begin: $(drain_complaint)"
rank 0 'echo 42 >result'
end_job
switch_off $N0
clear_memory $N0
connect $N0
recover
on $N0 'test -s run/result' || fail "the job ended with $JOB_STATUS, and its only output went into the memory of the node that the roll was rebooting"
ok
