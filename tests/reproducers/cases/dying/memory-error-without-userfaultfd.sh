# MUST MOVE: an ordinary user's rank with memory errors moves through two nodes that cannot use UFFDIO_POISON, as before Linux 6.6.
# Rule: the pages still give SIGBUS, and the others are right.
build poisoned.c
. "$CASES/as_nobody.inc"
cp "$HERE/../system/harness/deny_call.py" .
set_up_node() { :; }
printf '#!/bin/bash\n[[ $* == agent*127.0.0.1[12]:* ]] && exec /usr/bin/python3 deny_call.py userfaultfd ENOSYS %s "$@"\nexec %s "$@"\n' \
  "${FERRY@Q}" "${FERRY@Q}" >old-ferry
chmod +x old-ferry
FERRY=$PWD/old-ferry start_own_nodes
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10,127.0.0.11,127.0.0.12 --spares 2)
start -n 1 ./program
[[ -e unsupported ]] && skip "needs UFFDIO_POISON"
drain 0 --method stop-and-copy
drain 0 --method replay
control || grep -q ferry-poisoned-page "/proc/$(status ranks 0 pid)/maps" || ((DRAIN_STATUS)) || fail "set-up: the nodes have a userfaultfd"
finish
must_move "3 poisoned, 0 wrong"
