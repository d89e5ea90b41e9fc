# The host forbids pidfd_getfd, as a container's filter of system calls may. CALL names another call.
# Rule: if `ferry check` exits 0, a drain succeeds there.
cc -o forbid "$CASES/forbid.c" -lseccomp || skip "needs libseccomp-dev"
build ../control/idle.c
control || LAUNCH_UNDER=(./forbid "${CALL:-pidfd_getfd}")
"${LAUNCH_UNDER[@]}" "$FERRY" check >"$SCRATCH/check.log" 2>&1 || ok
start -n 2 ./program
CONTROL=0 drain 1
finish
((DRAIN_STATUS == 0)) || fail "ferry check says \"$(tail -1 "$SCRATCH/check.log")\", but the move was $(drain_complaint)"
must_move "rank "{0,1}" "{begins,ends}
