# NO DRAIN: a job without TMPDIR leaves its result in $FERRY_SCRATCH. By the manual of release 0.2.0 that ends up in the node's temporary directory, where the script collects it.
# Rule: it is there, or ferry says that it has removed it. A control run uses $OLD_FERRY, or else writes to that directory itself.
(umask 077; od -An -N32 -tx1 /dev/urandom | tr -d ' \n' >"$SCRATCH/key")
directory='$FERRY_SCRATCH'
if control && [[ -n ${OLD_FERRY:-} ]]; then FERRY=$OLD_FERRY; elif control; then directory=$TMPDIR; fi
"$FERRY" agent --listen 127.0.0.10:7600 --key "$SCRATCH/key" &
await 10 listens 127.0.0.10:7600 || fail "set-up: the agent did not start"
env -u TMPDIR "$FERRY" run --launcher none --key "$SCRATCH/key" --host 127.0.0.10 -n 1 sh -c "echo 42 >$directory/result" >"$OUT" 2>"$ERR" ||
  fail "the job ended with $?: $(complaint)"
[[ -e $TMPDIR/result ]] || grep -q FERRY_SCRATCH "$ERR" || fail "the result is gone, with status 0 and no message"
ok
