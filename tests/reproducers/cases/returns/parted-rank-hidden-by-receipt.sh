# No two hosts share their records. A job's launcher is killed. Its two ranks leave their node together, and one then moves on alone. That rank's node loses power before its files have gone home.
# Rule (store-records.md): once all nodes are up again, no job starts from that rank's old file. In a control run the hosts share their records.
. "$CASES/detached.bash"
make_site 3
"${AS[@]}" mkdir -p -m 700 "$FERRY_HOME" "$FERRY_HOME/returns"
control || for node in $N0 $N1 $N2; do inside $node mount -t tmpfs -o uid=$OWNER,mode=700 own "$FERRY_HOME/returns"; done
on $N0 'mkdir run; echo "day 0" >run/restart; sync -f .'
start_job -n 2 --spares 2 --rejoin manual --independent-ranks --node-timeout 5
for r in 0 1; do rank $r true; done
kill -KILL $JOB
job_runs() { :; }
must_drain $N0 --to $N1
ferry move 1 --to $N2 >>"$DRAINS" 2>&1 || fail "set-up: the move failed: $(drain_complaint)"
rank 0 'echo result >result; sync -f .'
rank 1 'echo "day 18" >restart; sync -f .'
kill_nodes $N2
await 60 on $N0 'test -e run/result' || fail "set-up: the other rank's files did not go home"
sleep 2
kill_nodes $N0 $N1
read=$(ferry run --bind-to none --launcher ssh --ssh "$SCRATCH/ssh" --host "$HOSTS" --spares 2 --wdir "$DISK/run" -n 1 cat restart 2>"$ERR") &&
  [[ $read != "day 18" ]] || ok
recover
fail "the new job read \"$read\", said \"$(<"$ERR")\" and ended with 0. ferry recover then exited $RECOVER_STATUS with \"$(at_home)\" at home: $SAID"
