# No two hosts share their records. A job's launcher is killed, and its rank is drained. The first node is installed anew, with its input, and the job is killed.
# Rule (store-records.md): no job starts from the old file while the spare, which is up, has the new one. In a control run the first node keeps its records.
. "$CASES/detached.bash"
make_site 2
CONTROL=0 leave_unwatched_store
kill_nodes $N0 $N1
control || inside $N0 mount -t tmpfs -o uid=$OWNER,mode=700 anew "$FERRY_HOME/returns"
on $N0 'rm -r run; mkdir run; echo "day 0" >run/restart'
read=$(ferry run --bind-to none --launcher ssh --ssh "$SCRATCH/ssh" --host "$HOSTS" --spares 1 --wdir "$DISK/run" -n 1 cat restart 2>"$ERR") &&
  [[ $read != "day 18" ]] || ok
recover
fail "the new job read \"$read\", said \"$(<"$ERR")\" and ended with 0. ferry recover then exited $RECOVER_STATUS with \"$(at_home)\" at home: $SAID"
