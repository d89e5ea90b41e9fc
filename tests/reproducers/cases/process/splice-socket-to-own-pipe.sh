# MUST MOVE: a child of the rank waits in splice, from a socket into a pipe of its own.
build splicer.c
start -n 2 ./program socket-to-own-pipe; drain 1; finish
must_move "rank "{0,1}" "{begins,ends}
