# A first node is silent, and the only copy of the output waits in its store because of another job on the spare. systemd-tmpfiles cleans there.
# Rule: it does not take the store, and `ferry recover` brings the output home. A control run has no cleaner.
need systemd-tmpfiles
. "$CASES/deferred.bash"
control || end_b
await 60 is_idle $N1 || fail "set-up: the spare's agent does not end"
echo "d $DISK - - - 1s" >"$SCRATCH/clean.conf"
sleep 2
control || inside $N1 systemd-tmpfiles --clean "$SCRATCH/clean.conf"
connect $N0
recover
on $N0 'test -s run/result.a' || fail "the output is not at home, the spare has \"$(on $N1 'find . -name result.a')\", and recover exited with $RECOVER_STATUS: $SAID"
ok
