# MUST MOVE: a child of the rank waits in splice, from a pipe into a pipe.
build splicer.c
start -n 2 ./program pipe-to-pipe; drain 1; finish
must_move "rank "{0,1}" "{begins,ends}
