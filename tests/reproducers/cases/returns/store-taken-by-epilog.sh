# A job is killed after a drain, and an epilog of root's empties the spare's disk.
# `ferry recover` must report that loss each time, and no job may start from the old file, until the user says --gone.
. "$CASES/store.bash"
make_site 2
leave_store
kill_job
control && { must_recover; ok; }
inside $N1 find "$DISK" -mindepth 1 -delete
must_not_recover
must_not_recover
[[ $SAID == *"--gone $N1"* ]] || fail "recover does not say what to do: $SAID"
! next_job_runs || fail "a new job ran on the outdated file"
recover --gone $N1 || fail "recover --gone failed: $SAID"
next_job_runs || fail "the node stays barred: $(tail -1 "$ERR")"
must_have_no_record
ok
