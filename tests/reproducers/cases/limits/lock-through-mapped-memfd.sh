# MUST MOVE: a rank has mapped a memfd, and after the drains locks it and closes the descriptor.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
. "$CASES/twice.bash"
build mapped-and-open.c
start -n 2 ./program memfd
drain_twice
finish
must_move held
