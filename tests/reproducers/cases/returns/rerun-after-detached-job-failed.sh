# A detached job's rank is drained, and syncs a new restart file. Its new node crashes and is back at once, so the job fails.
# Rule: `ferry recover` does not exit 0 beside the old file, and no job starts from that. A control run has a launcher.
. "$CASES/detached.bash"
make_site 3
leave_detached_store
holder=$(ferry status --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["ranks"][0]["node"])')
kill_nodes "$holder"
await 60 grep -qs "ends with status 125" "$FERRY_HOME/logs/$N0.log" || fail "set-up: the job did not fail"
wait $JOB
must_not_restart_from_old_file
