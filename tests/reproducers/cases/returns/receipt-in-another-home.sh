# No two hosts share their records. The launcher is killed, the job ends, and its files go home.
# `ferry recover` on the launcher's host must learn that from the spare's receipt, and open the first node.
. "$CASES/store.bash"
make_site 2
"${AS[@]}" mkdir -p -m 700 "$FERRY_HOME" "$FERRY_HOME/returns"
for node in $N0 $N1; do control || inside $node mount -t tmpfs -o uid=$OWNER,mode=700 own "$FERRY_HOME/returns"; done
leave_store
await 10 has_record
kill -KILL $JOB
end_job
await 30 on $N1 'test -z "$(ls -A)"' || fail "set-up: the files did not go home"
kill_nodes $N0 $N1
must_recover
next_job_runs || fail "the node stays barred: $(tail -1 "$ERR")"
must_have_no_record
ok
