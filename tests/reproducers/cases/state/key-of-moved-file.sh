# MUST MOVE: a rank makes a key with ftok from a file that travels with it.
# Rule: ftok gives the same key after the move.
build
start -n 2 ./program
drain 1
finish
must_move same same
