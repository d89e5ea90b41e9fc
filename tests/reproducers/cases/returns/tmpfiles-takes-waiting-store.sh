# The first node's disk is full at the job's end, so the only copy of the output waits in its store. systemd-tmpfiles then cleans the spare.
# Rule: it does not take the store, and `ferry recover` brings the output home. In a control run it cleans while the job runs.
need systemd-tmpfiles
. "$CASES/site.bash"
make_site 2
echo "d $DISK - - - 1s" >"$SCRATCH/clean.conf"
clean() { sleep 2; inside $N1 systemd-tmpfiles --clean "$SCRATCH/clean.conf"; }
on $N0 'mkdir run'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 'head -c 8M /dev/urandom >output; sync output'
on $N0 'cat /dev/zero >filler || true' 2>/dev/null
! control || clean
end_job
grep -q 'brings them back' "$ERR" || fail "set-up: the files did not stay: $(complaint)"
await 60 is_idle $N1 || fail "set-up: the spare's agent does not end"
control || clean
on $N0 'rm filler; sync -f .'
recover
on $N0 'test -s run/output' || fail "the output is on no node, and recover exited with $RECOVER_STATUS: $SAID"
ok
