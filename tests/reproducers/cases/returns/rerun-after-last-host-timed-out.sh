# A job's only rank is drained, and syncs a new restart file. Its new node loses power, and the launcher gives up with 125.
# That node is then back. The drained node's agent is still waiting for the job.
# Rule: `ferry recover` does not exit 0 beside the old file, and no job starts from that. In a control run that agent is ended.
. "$CASES/detached.bash"
make_site 2
leave_store --node-timeout 8
await 10 has_record || fail "set-up: the job has no record"
switch_off $N1
wait $JOB
connect $N1
control && kill_nodes $N0
must_not_restart_from_old_file
