# MUST MOVE: a rank lists a directory on ext4, moves, and only then has a static program list it.
# Rule: that finds the same order, or ferry names the program.
build quiet.c
. "$CASES/static_lister.bash"
. "$CASES/ext4_disks.bash"
start -n 1 sh -c 'mkdir disk/members; seq -f disk/members/%g 50 | xargs touch; ls -f disk/members >before; ./program; ./list >after'
drain 0
finish
cmp -s before after || grep -q "has run ./list, .*--accept listing-order" "$ERR" || fail "the order has changed in silence"
must_move
