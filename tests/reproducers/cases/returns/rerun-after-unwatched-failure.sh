# No two hosts share their records. A job's launcher is killed, and its rank is drained. Its new node reboots, while the first node's agent stays.
# Rule: no job starts from the old file, and `ferry recover` brings the new one home. In a control run they share the records.
. "$CASES/detached.bash"
make_site 2
leave_unwatched_store
kill_nodes $N1
await 60 grep -qs "ends with status 125" "$FERRY_HOME/logs/$N0.log" || fail "set-up: the job did not fail"
! next_job_runs || fail "a new job ran on \"$(at_home)\""
must_recover
next_job_runs || fail "the node stays barred: $(tail -1 "$ERR")"
ferry attach 2>"$SCRATCH/attach.log"
! grep recover "$SCRATCH/attach.log" || fail "attach misses the files: $(tail -1 "$SCRATCH/attach.log")"
must_recover
ok
