# No two hosts share their records. A job's launcher is killed, its rank is drained, and then all nodes reboot.
# Rule: no job starts on the first node until `ferry recover` has brought the new file home. In a control run they share the records.
. "$CASES/detached.bash"
make_site 2
leave_unwatched_store
kill_nodes $N0 $N1
! next_job_runs || fail "a new job ran on \"$(at_home)\""
must_recover
next_job_runs || fail "the node stays barred: $(tail -1 "$ERR")"
must_have_no_record
ok
