# MUST MOVE: a rank has sockets to its node's own daemons, and maps sssd's cache. Mocks stand in for the daemons.
# Rule: the drain succeeds, and the rank's next calls reach the daemons of the node that it is on.
need_mpi4py
export MOCKS=$CASES/$NAME.py
set_up_node() {
  mount -t tmpfs run /run
  mount -t tmpfs lib /var/lib
  /usr/bin/python3 "$MOCKS" daemons "$1"
}
start_own_nodes
start -n 2 /usr/bin/python3 "$MOCKS" rank
drain 1
finish
control && must_move "calls 1 1" "sssd 1 1" "logs 1 1"
must_move "calls 1 2" "sssd 1 2" "logs 2 2"
