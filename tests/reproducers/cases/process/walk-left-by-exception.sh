# MUST MOVE: long before the drain, an exception has left a walk of a directory tree that ran within another walk.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
c++ -O2 -shared -fPIC -o libwalk.so "$CASES/$NAME.cpp" || fail "the case's library does not build"
build quiet.c
start -n 2 env LD_PRELOAD="$PWD/libwalk.so" ./program
drain 1 --timeout 10
finish
must_move {,}"3 visits, 3 exceptions"
