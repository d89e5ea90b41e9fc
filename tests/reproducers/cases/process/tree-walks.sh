# MUST MOVE: a rank lists a tree on ext4 by nftw with all its flags, ftw, scandir, glob and fts, before and after two drains.
# Rule: both times it gets just what the C library gives without ferry.
cc -O2 -D_GNU_SOURCE -o walks "$CASES/$NAME.c" && cc -O2 -D_GNU_SOURCE -static -o native "$CASES/$NAME.c" 2>/dev/null || fail "set-up: the case's program does not build"
build quiet.c
. "$CASES/ext4_disks.bash"
cat >job <<'END'
mkdir -p disk/tree/{1..9}/{5..8} disk/tree/{closed,blind}
touch disk/tree/{a..k} disk/tree/{1,2}/{x,y,z} disk/tree/3/5/{6..9} disk/tree/blind/unseen
chmod 0 disk/tree/closed; chmod 444 disk/tree/blind
ln -s nowhere disk/tree/dangling; ln -s .. disk/tree/4/up; ln -s a disk/tree/link; ln -s /dev/null disk/tree/away
walk() { (cd disk; "../$1" tree tree/3// tree/a tree/dangling tree/closed tree/missing "$PWD/tree/2" >"../$2"); }
walk native wanted; walk walks before; ./program; walk walks after
END
start --accept listing-order -n 1 bash job
drain 0
drain 0
finish
(($(wc -l <wanted) > 2000)) || fail "set-up: the tree was not walked"
for each in before after; do cmp -s wanted $each || fail "$each the drains: $(diff wanted $each | head -6)"; done
must_move
