# MUST MOVE: a rank makes a staged directory private, and the spare's is private already. It also changes the mode of a directory that it has made.
# Rule: the drain succeeds, and it finds both modes.
stage() { mkdir -m $(($1 == 0 ? 755 : 700)) out; }
. "$CASES/obey.bash"
start -n 1 ./program
as 0 "chmod 700 out; mkdir own; chmod 750 own; stat -c %a out own >../before"
drain 0
as 0 "stat -c %a out own >../after"
finish
cmp -s before after || fail "undone: $(cat before after)"
must_move
