# MUST MOVE: a rank has locked a file, and has written to a private mapping of it, of which a part is read-only. Its first move fails.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
build
truncate -s 1M table
start -n 2 --slots 2 --ppn 1 ./program
if ! control; then
  "$FERRY" move 1 --to local0 --method stop-and-copy --bandwidth 1MB/s --timeout 3 >/dev/null 2>&1 &&
    fail "set-up: the first move did not fail"
  "$FERRY" move 1 --to local0 --method pre-copy >>"$DRAINS" 2>&1 || fail "the pre-copy failed: $(drain_complaint)"
  "$FERRY" move 1 --to local1 --method replay >>"$DRAINS" 2>&1 || fail "the replay failed: $(drain_complaint)"
fi
drain 1
finish
must_move "the pages are kept" "the lock is held" "it grows"
