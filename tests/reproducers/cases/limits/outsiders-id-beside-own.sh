# MUST NOT HARM: a program that makes semaphores itself also has an outsider's id, and has not used it yet.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build unseen-state.c
set_up_node() { [[ $1 != 1 ]] || ipcmk --semaphore 1 | grep -o '[0-9]*$' >id; }
unshare() { command unshare --ipc "$@"; }
start_own_nodes
start -n 2 ./program semaphore
drain 1
finish
must_not_harm "the same"
