# A job's only rank is drained, and syncs a new restart file. Its new node loses power, and the launcher gives up with 125.
# Rule: while that node is off, `ferry recover` exits 1 and no job starts on the first node. Once it is back, the commands that ferry names bring the file home.
# In a control run the drained node's agent is ended.
. "$CASES/store.bash"
make_site 2
leave_store --node-timeout 8
await 10 has_record || fail "set-up: the job has no record"
switch_off $N1
wait $JOB
control && kill_nodes $N0
! next_job_runs || fail "a new job ran on \"$(at_home)\""
must_not_recover
connect $N1
ferry stop 2>>"$ERR"
must_recover
next_job_runs || fail "the node stays barred: $(tail -1 "$ERR")"
ok
