# MUST MOVE: a rank unlocks a staged directory and locks it again. The spare's has had another mode from the start.
stage() { mkdir -m $(($1 == 0 ? 555 : 550)) in; }
. "$CASES/obey.bash"
start -n 1 ./program
as 0 "chmod u+w in; chmod u-w in"
drain 0
finish
must_move
