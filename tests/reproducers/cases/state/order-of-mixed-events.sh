# MUST MOVE: a rank has made files ready in a fixed order, with every kind of epoll watch, and asks only at its end. Rank 0 has a dry run, and rank 1 moves.
# Rule: the events come in that order, and then those of the level-triggered watches again.
build
start -n 2 ./program
drain 0 --dry-run
drain 1
finish
must_move "rank "{0,1}" gets "{fikhgabeadc,kgaad}
