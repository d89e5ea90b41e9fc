# A rank that has a private mapping of 8 MiB at the end of a large removed file cannot move: the spare wants room for all that lies before them.
# MUST MOVE. Cause: FileTable::describe books the offset of a mapping that stays on a disk as well as its size.
build mapped-scratch.c
mkdir disk
start -n 2 ./program slice $((1 << 20))
drain 1
finish
must_move "the array begins with 7"{,}
