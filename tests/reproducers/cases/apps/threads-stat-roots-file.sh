# MUST MOVE: threads of an ordinary user's rank call stat on a file of root's without a pause.
build stat-of-roots-files.c
. "$CASES/other-user.bash"
start -n 2 ./program 4
drain 1 --timeout 20
finish
must_move "0 changes"
