# MUST NOT HARM: two ranks first pass a file through their node's disk after one of them was to move.
# Rule: the reader finds the file, or the move exits 1.
. "$CASES/obey.bash"
start -n 2 ./program
move 1 1
as 0 "echo 42 >part"
as 1 "cat part || true"
finish
must_not_harm 42
