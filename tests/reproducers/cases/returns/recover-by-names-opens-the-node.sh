# The first node is off at the job's end. `ferry recover --host` mends it, so it must take the next job.
. "$CASES/store.bash"
make_site 2
leave_store
control || switch_off $N0
end_job
connect $N0
must_recover --launcher ssh --ssh "$SCRATCH/ssh" --host "$HOSTS" --local-dir "$DISK/run"
next_job_runs || fail "the node stays barred: $(tail -1 "$ERR")"
must_have_no_record
ok
