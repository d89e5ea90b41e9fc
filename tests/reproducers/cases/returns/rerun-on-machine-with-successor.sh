# A drained first node is replaced, and the job's files go to its successor. The job is started again as it was, on the old machine.
# Rule (seals.md): that machine is barred for as long as it has its outdated files. In a control run it has got an empty disk, and takes the job.
. "$CASES/store.bash"
make_site 3
HOSTS=$N0,$N1
[[ -z ${FAILING_DISK:-} ]] || must_drain() { break_disk $N0; ferry drain "$@" >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"; }
leave_store
ferry replace $N0 $N2 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
end_job
on $N2 'grep -qx "day 18" run/restart' || fail "set-up: the successor lacks the files: $(complaint)"
if [[ -n ${FAILING_DISK:-} ]]; then
  kill_nodes $N0
  unmount_disk $N0 && mount_disk $N0
  ! on $N0 'ls .ferry-store-seal-*' || fail "set-up: the failed disk has taken a seal"
fi
if control; then
  kill_nodes $N0
  unmount_disk $N0 && make_disk "$SCRATCH/disk-$N0" && mount_disk $N0
else
  seen=$(ferry run --launcher ssh --ssh "$SCRATCH/ssh" --host $N0 -n 1 cat "$DISK/run/restart" 2>"$ERR") &&
    fail "the new job read \"$seen\" and ended with 0"
  note=$(grep -o "$FERRY_HOME/replaced/[0-9a-f]*" "$ERR") || fail "the launch gives another reason: $(tail -1 "$ERR")"
  on $N0 "echo 'day 18' >run/restart; rm '$note'"
fi
next_job_runs || fail "the next job is refused: $(tail -1 "$ERR")"
[[ -z $(ls "$FERRY_HOME/replaced") ]] || fail "the note of the machine stays"
ok
