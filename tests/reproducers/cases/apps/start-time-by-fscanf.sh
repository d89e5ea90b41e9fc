# MUST MOVE: a program reads its start time from /proc/self/stat with fscanf, and with fgetc.
build
start -n 2 ./program
drain 1
finish
must_move "1 1" "1 1"
