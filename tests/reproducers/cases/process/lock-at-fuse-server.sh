# MUST NOT HARM: a rank holds a lock on a FUSE mount that passes its locks to its server.
# Rule: the rank still has the lock after a drain, which may succeed or exit 1.
need bindfs
build quiet.c
mkdir server served
touch server/lock
set_up_node() { bindfs --multithreaded --enable-lock-forwarding server served; }
start_own_nodes
ACCEPT_FUSE=()
start -n 1 bash -c 'exec 3<served/lock; flock 3; ./program; flock -n server/lock echo free || echo held'
drain 0
finish
must_not_harm held
