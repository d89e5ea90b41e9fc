# MUST MOVE: as busy-helper-without-control-group, but the shell of `system` gives way to the helper by exec.
# Rule: the drain succeeds with no --accept.
. "$CASES/memory-limit.inc"
sed 's|"./program helper|"exec ./program helper|' "$CASES/peak-of-small-busy-helper.c" >program.c
mpicc.openmpi -O2 -D_GNU_SOURCE -I"$CASES" -o program program.c || fail "the case's program does not build"
limit_node_0 400
start -n 2 --slots 2 --ppn 1 ./program 3000
drain 1 --to 127.0.0.10 --method stop-and-copy
finish
must_move "rank "{0,1}" is done"
