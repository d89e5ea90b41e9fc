# MUST MOVE: a rank and its child ask SO_PEERCRED for a pair that the child has made, and for a connection between the two.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
build
unset TMPDIR
start -n 2 ./program
drain 1
finish
must_move "parent: the same" "child: the same"
