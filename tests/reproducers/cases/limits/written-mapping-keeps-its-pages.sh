# MUST MOVE: a rank has locked a file, and has written to a private mapping of it, of which a part is read-only. Its first move fails.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
build
truncate -s 1M table
start -n 2 --slots 2 --ppn 1 ./program
control || "$FERRY" move 1 --to local0 >>"$DRAINS" 2>&1 || fail "the first move failed: $(drain_complaint)"
drain 1
finish
must_move "the pages are kept" "the lock is held" "it grows"
