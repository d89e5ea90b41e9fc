# No two hosts share their records. A job's launcher is killed, its rank is drained, and its files go home at its end.
# Rule: new jobs start on the first node, before and after its agents have gone. In a control run they share the records.
. "$CASES/detached.bash"
make_site 2
leave_unwatched_store
next_job_runs || fail "a running job bars its first node: $(tail -1 "$ERR")"
touch "$ORDERS/stop"
await 30 inside $N1 grep -rqs '"stage":"removed"' "$FERRY_HOME/returns" || fail "set-up: the files did not go home"
next_job_runs || fail "a job that waits for its launcher bars its first node: $(tail -1 "$ERR")"
kill_nodes $N0 $N1
next_job_runs || fail "a job whose files are at home bars its first node: $(tail -1 "$ERR")"
must_recover
control || must_have_no_record
ok
