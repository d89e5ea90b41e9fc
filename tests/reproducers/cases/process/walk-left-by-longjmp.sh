# MUST MOVE: long before the drain, the rank has jumped out of a walk of a directory tree.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
build
start -n 2 ./program
drain 1 --timeout 3
finish
must_move jumped jumped
