# Four runs of a restart chain each end while a health command has closed their first node, so the spare keeps four copies. That node then gets an empty disk.
# Rule (store-records.md: `ferry recover` delivers a kept copy again): the restart file is the last run's. In a control run only that run is drained.
. "$CASES/store.bash"
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart; sync -f .'
is_drained() { [[ $(status nodes 0 state) == drained ]]; }
for day in 1 2 3 4; do
  rm -f "$TOP/sick-$N0"
  start_job -n 1 --spares 1 --health-period 1 --health-command "! test -e $TOP/sick-\$FERRY_NODE"
  rank 0 true
  if ! control || ((day == 4)); then
    touch "$TOP/sick-$N0"
    await 40 is_drained || fail "set-up: the node is not drained: $(complaint)"
  fi
  rank 0 "echo day $day >restart; sync -f ."
  end_job
  ((JOB_STATUS == 0)) || fail "set-up: status $JOB_STATUS: $(tail -1 "$ERR")"
done
kill_nodes $N0
unmount_disk $N0
rm "$SCRATCH/disk-$N0"
make_disk "$SCRATCH/disk-$N0"
mount_disk $N0
recover || recover
[[ $(at_home) == "day 4" ]] || fail "the last recover exited $RECOVER_STATUS, and the restart file is of $(at_home)$(next_job_runs && echo '; the next job starts')"
ok
