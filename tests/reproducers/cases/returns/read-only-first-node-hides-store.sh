# No two hosts share their records. A job's launcher is killed. The disk with the first node's records turns read-only, so that node is drained. Then all nodes reboot.
# Rule (store-records.md): no job starts from the old file while the spare, which is up, has the new one. In a control run that disk stays writable.
. "$CASES/detached.bash"
make_site 2
"${AS[@]}" mkdir -p -m 700 "$FERRY_HOME" "$FERRY_HOME/returns"
for node in $N0 $N1; do inside $node mount -t tmpfs -o uid=$OWNER,mode=700 own "$FERRY_HOME/returns"; done
on $N0 'mkdir run; echo "day 0" >run/restart; sync -f .'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
kill -KILL $JOB
job_runs() { :; }
control || inside $N0 mount -o remount,ro "$FERRY_HOME/returns"
must_drain $N0
rank 0 'echo "day 18" >restart; sync -f .'
kill_nodes $N0 $N1
inside $N0 mount -o remount,rw "$FERRY_HOME/returns"
read=$(ferry run --bind-to none --launcher ssh --ssh "$SCRATCH/ssh" --host "$HOSTS" --spares 1 --wdir "$DISK/run" -n 1 cat restart 2>"$ERR") &&
  [[ $read != "day 18" ]] || ok
recover
fail "the new job read \"$read\", said \"$(<"$ERR")\" and ended with 0. ferry recover then exited $RECOVER_STATUS with \"$(at_home)\" at home: $SAID"
