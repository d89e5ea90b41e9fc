# MUST MOVE: a rank reads staged files whose copies have different times, as after a plain cp. It keeps one open, and later changes two.
# Rule: it finds the same times of modification after each move, and a new one after a write.
stage() { for f in held closed written chmodded; do echo x >$f; touch -d "202$1-01-01" $f; done; }
. "$CASES/obey.bash"
show="stat -c '%n %.9Y' held closed written chmodded; /usr/bin/python3 -c 'import os; print(os.fstat(3).st_mtime_ns)'"
same_as_before() {
  as 0 "{ $show; } >../after"
  cmp -s before after || fail "changed $1: $(diff before after | grep '^[<>]')"
}
start -n 1 sh -c 'exec ./program 3<disk/held'
as 0 "cat closed written chmodded >/dev/null; { $show; } >../before"
move 0 1
same_as_before "in the first move"
as 0 "chmod 600 chmodded"
same_as_before "by chmod"
as 0 "echo y >>written; find written -newermt 2024-01-01; { $show; } >../before"
for node in 2 0; do
  move 0 $node
  same_as_before "on node $node"
done
finish
must_move written
