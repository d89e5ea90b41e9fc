# MUST NOT HARM: a rank has the id of its neighbour's System V semaphore, and has not used it yet.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build
set_up_node() { :; }
unshare() { command unshare --ipc "$@"; }
start_own_nodes
start -n 2 --ppn 2 ./program
drain 1
finish
must_not_harm raised
