# MUST NOT HARM: --dry-run of a node that has the only copy of what an exited rank has written.
# Rule: it ends as the drain does, with and without --accept, and hands nothing over. A control run asks only with --accept.
. "$CASES/disks.bash"
build exited-ranks-output.c
stage() { :; }
start_nodes_with_disks
start -n 2 ./program
has_exited() { [[ $(status ranks 1 state) == exited ]]; }
await 20 has_exited || fail "set-up: rank 1 did not exit"
node=$(status ranks 1 node)
drain 1 --dry-run --accept exited-files || control || fail "the dry run fails with --accept: $(drain_complaint)"
if ! control; then
  drain 1 --dry-run && fail "the dry run says: $(tail -1 "$DRAINS")"
  grep -q "only copy of .*result.1" "$DRAINS" || fail "the dry run does not name the file: $(drain_complaint)"
  [[ $(status ranks 1 node) == "$node" ]] || fail "the dry run has handed rank 1 over"
  drain 1 && fail "set-up: the drain succeeded"
fi
finish
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(complaint)"
ok
