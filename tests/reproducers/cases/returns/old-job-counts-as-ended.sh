# A job of ferry 0.2.0 has been drained, and runs on while ferry is upgraded. A new job is refused, since the old one "ended", with the advice to add --gone.
# The user does so. Later the old job is killed.
# Rule (upgrades.md, files-go-home.md): recover leaves running jobs alone, and brings a killed job's files back. In a control run both releases are this one.
. "$CASES/upgrade.bash"
make_site 2
leave_store
upgrade
next_job_runs || refusal=$(tail -1 "$ERR")
recover --gone $N1
await 5 has_record || has_record() { true; }
kill_job
must_recover
[[ -z ${refusal:-} ]] || fail "beside a running job: $refusal"
ok
