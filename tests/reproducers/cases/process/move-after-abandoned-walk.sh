# MUST MOVE: a coroutine has been freed while it was inside nftw.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
sed 's/^  printf/  ready(); idle(); &/' "$CASES/walk-in-abandoned-coroutine.c" |
  mpicc.openmpi -D_GNU_SOURCE -I"$CASES" -o program -xc - || fail "set-up: the program does not build"
start -n 2 ./program
drain 1
finish
must_move "rank "{0,1}" is done"
