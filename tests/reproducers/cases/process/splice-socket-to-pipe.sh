# MUST MOVE: a child of the rank waits in splice, from a socket into a pipe that another child reads.
build splicer.c
start -n 2 ./program socket-to-pipe; drain 1; finish
must_move "rank "{0,1}" "{begins,ends}
