# leave_detached_store: as leave_store, but the job has no launcher unless it is a control run.
. "$CASES/store.bash"
leave_detached_store() {
  control && { leave_store; await 10 has_record; return; }
  job_runs() { :; }
  leave_store --detach
}

# As a script does that follows the manual: `ferry recover`, and then the job again.
must_not_restart_from_old_file() {
  local read
  recover
  read=$(ferry run --bind-to none --launcher ssh --ssh "$SCRATCH/ssh" --host $N0 --wdir "$DISK/run" -n 1 cat restart 2>>"$ERR") &&
    [[ $read != "day 18" ]] && fail "recover exited $RECOVER_STATUS, and the new job read \"$read\" and ended with 0: $SAID"
  ((RECOVER_STATUS != 0)) || [[ $(at_home) == "day 18" ]] || fail "recover exited 0 with \"$(at_home)\" at home: $SAID"
  ok
}

# As leave_store, but no two hosts share their records, unless it is a control run, and the launcher is killed before the drain.
leave_unwatched_store() {
  local node
  "${AS[@]}" mkdir -p -m 700 "$FERRY_HOME" "$FERRY_HOME/returns"
  control || for node in $N0 $N1; do inside $node mount -t tmpfs -o uid=$OWNER,mode=700 own "$FERRY_HOME/returns"; done
  on $N0 'mkdir run; echo "day 0" >run/restart; sync -f .'
  start_job -n 1 --spares 1 --rejoin manual
  rank 0 true
  kill -KILL $JOB
  job_runs() { :; }
  must_drain $N0
  rank 0 'echo "day 18" >restart; sync -f .'
}
