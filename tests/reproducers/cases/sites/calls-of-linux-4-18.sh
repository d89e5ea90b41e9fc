# MUST NOT HARM: the nodes have only the system calls of RHEL 8's Linux 4.18. The job runs, and the move is refused.
build calls-up-to.c; mv program calls-up-to; build ../control/idle.c
LAUNCH_UNDER=(./calls-up-to 334)
start -n 2 ./program; drain 1; finish
control || grep -q 'moves need' "$DRAINS" || fail "the refusal gives no reason: $(drain_complaint)"
must_not_harm "rank "{0,1}" "{begins,ends}
