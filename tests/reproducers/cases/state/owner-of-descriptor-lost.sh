# MUST MOVE: a rank has made itself a socket's owner with F_SETOWN, to get SIGURG for urgent data.
# Rule: the signal comes after the drain too.
build
start -n 2 ./program
drain 1
finish
must_move "rank "{0,1}": 1 signals"
