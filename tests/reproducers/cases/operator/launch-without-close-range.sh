# MUST MOVE: the host lacks close_range, as Linux before 5.9 and older containers do.
cc -o forbid "$CASES/forbid.c" -lseccomp || skip "needs libseccomp-dev"
build ../control/idle.c
control || LAUNCH_UNDER=(./forbid close_range)
timeout -s KILL 40 "${LAUNCH_UNDER[@]}" "$FERRY" run --bind-to none --local 1 true || fail "a job that does nothing does not end"
start -n 2 ./program
drain 1
finish
must_move "rank "{0,1}" "{begins,ends}
