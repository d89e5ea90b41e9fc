# A job writes to a tmpfs, and its first node is replaced. It ends while `ferry roll --reboot` runs the command on the successor. Then the reboot comes.
# Rule (files-go-home.md): the group's copy stays while a roll has closed the node that takes its files. In a control run the node is not replaced.
. "$CASES/site.bash"
make_site 3
HOSTS=$N0,$N1 home=$N0
clear_memory() { inside "$1" mount -t tmpfs -o mode=755,uid=$OWNER scratch "$DISK"; }
for node in $N0 $N1 $N2; do clear_memory $node; on $node 'mkdir run'; done
start_job -n 1 --spares 1
rank 0 true
must_drain $N0
if ! control; then
  ferry replace $N0 $N2 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
  home=$N2
fi
ferry roll $home --reboot --exec "touch $TOP/patching; sleep 100" >>"$DRAINS" 2>&1 &
await 60 test -e patching || fail "set-up: the roll's command does not begin: $(drain_complaint)"
rank 0 'echo 42 >result'
end_job
switch_off $home
clear_memory $home
connect $home
recover
on $home 'test -s run/result' || fail "the job ended with $JOB_STATUS, and its only output went into the memory of the node that the roll was rebooting"
ok
