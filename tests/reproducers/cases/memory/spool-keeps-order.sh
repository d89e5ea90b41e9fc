# MUST MOVE: a job without a launcher prints more than its node keeps, and moves twice with a full spool.
# Rule: the drains succeed, and `ferry attach` gets every byte in its place.
NODES=(--local 3 --spares 2)
"$FERRY" run --bind-to none "${NODES[@]}" --detach --stdin none -n 1 sh -c 'touch ready; seq 10000000' 2>"$ERR"
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
sleep 3
drain 0 && drain 0 || fail "a drain exited with $DRAIN_STATUS: $(drain_complaint)"
"$FERRY" attach 2>"$ERR" | cmp - <(seq 10000000) >"$OUT" 2>&1 || fail "the output differs: $(<"$OUT")"
ok
