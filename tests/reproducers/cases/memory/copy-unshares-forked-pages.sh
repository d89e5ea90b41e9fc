# MUST MOVE: a rank shares its memory with a child, on a node that has no room for it twice.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
. "$CASES/memory-limit.inc"
build
limit_node_0 750
start -n 1 ./program
drain 0
finish
(($(oom_kills) == 0)) || fail "the OOM killer has run: $(complaint)"
must_move "the child ended with 0"
