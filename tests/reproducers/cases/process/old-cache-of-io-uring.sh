# MUST NOT HARM: a rank asks an io_uring about a directory on a file server, whose absence the spare has cached.
# Rule: the ring finds the directory after a drain too, or the drain is refused by name.
need bindfs
build quiet.c
cc -O2 -D_GNU_SOURCE -o ask "$CASES/ask_ring.c" || fail "set-up: the case's program does not build"
[[ $(./ask . true) == "0 0" ]] || skip "needs io_uring"
mkdir server served
set_up_node() { bindfs -o negative_timeout=600 server served; test ! -e served/made; }
start_own_nodes
start -n 1 sh -c 'mkdir served/made; ./ask served/made ./program'
drain 0
finish
check_job "0 0"
((DRAIN_STATUS == 0)) || grep -q "io_uring" "$DRAINS" || fail "$(drain_complaint)"
must_not_harm "0 0"
