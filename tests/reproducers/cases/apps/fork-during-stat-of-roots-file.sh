# MUST MOVE: an ordinary user's rank forks workers while one thread calls stat on a file of root's. That thread ends before the drain.
build stat-of-roots-files.c
. "$CASES/other-user.bash"
start -n 2 ./program 1 fork
drain 1 --timeout 20
finish
must_move "0 changes"
