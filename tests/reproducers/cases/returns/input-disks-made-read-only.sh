# Each node has equal input on a second disk, which the job only reads. All are remounted read-only while the job runs, and the first node is drained.
# Rule: MUST MOVE, and the next job starts. In a control run the disks stay writable.
. "$CASES/store.bash"
make_site 2
mkdir data
for node in $N0 $N1; do
  make_disk "$SCRATCH/data-$node" && inside $node mount -o loop "$SCRATCH/data-$node" "$TOP/data"
  inside $node rmdir "$TOP/data/lost+found"
  on $node "mkdir run; echo mesh >'$TOP/data/mesh'"
done
sleep 2
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
control || for node in $N0 $N1; do inside $node mount -o remount,ro "$TOP/data"; done
ferry drain $N0 >>"$DRAINS" 2>&1 || fail "the drain was $(drain_complaint)"
rank 0 "cat '$TOP/data/mesh' >restart"
end_job
recover
next=starts
next_job_runs || next="is refused"
((JOB_STATUS == 0)) && [[ $next == starts ]] ||
  fail "the job ended with $JOB_STATUS, recover with $RECOVER_STATUS, and the next job $next: $SAID"
ok
