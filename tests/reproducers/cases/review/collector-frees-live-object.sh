# MUST MOVE: a thread of a program with the Boehm collector waits in poll, with a timeout, during the drain.
# Rule: a later collection keeps the object that this thread holds.
ldconfig -p | grep -q libgc.so.1 || skip "needs libgc1"
mpicc.openmpi -O2 -D_GNU_SOURCE -o program "$CASES/$NAME.c" -l:libgc.so.1 || fail "the case's program does not build"
start -n 2 ./program
drain 1
finish
must_move "rank "{0,1}": result 42"
