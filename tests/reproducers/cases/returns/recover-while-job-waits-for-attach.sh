# A job ends without its launcher, and the first node's disk is too full for its files. Its agents wait for `ferry attach`.
# `ferry recover` must not exit 0 beside the old file, and no job may start from that.
. "$CASES/store.bash"
make_site 2
leave_store
rank 0 'head -c 8M /dev/urandom >output'
control || on $N0 'cat /dev/zero >filler || true' 2>/dev/null
kill -KILL $JOB
end_job
await 30 grep -qE "stay in their store|have their real names" "$FERRY_HOME/logs/$N1.log" || fail "set-up: no return was tried"
sleep 1
if ! control; then
  must_not_recover
  ! next_job_runs || fail "a new job ran on the outdated file"
fi
on $N0 'rm -f filler'
ferry attach 2>>"$ERR" && [[ $(at_home) == "day 18" ]] || fail "attach left \"$(at_home)\" at home: $(tail -1 "$ERR")"
ok
