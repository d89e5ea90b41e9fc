# MUST NOT HARM: a rank that has exited has left its result on a FUSE file system that all nodes see.
# Rule: the drain succeeds.
set_up_node() { bindfs server disk; }
. "$CASES/exited-files-on-fuse.bash"
((DRAIN_STATUS == 0)) || fail "the drain exited with $DRAIN_STATUS: $(drain_complaint)"
must_not_harm
