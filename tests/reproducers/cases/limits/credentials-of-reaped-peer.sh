# MUST MOVE: a rank asks SO_PEERCRED for sockets that were made by a zombie, and by a child that is gone.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
. "$CASES/twice.bash"
build
start -n 2 ./program
drain_twice
finish
must_move "pair: 1, connection: 1 1, listener: 1" "children: 1 -1"
