# MUST MOVE: a timer on a thread's CPU clock has expired. The program asks for its blocked signal only at the end of a long step.
build
start -n 2 ./program
drain 1
finish
must_move "rank "{0,1}": signal 14"
