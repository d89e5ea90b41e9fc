# MUST NOT HARM: a rank has the id of a System V semaphore that a process outside the job has made, and has not used it yet.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build
set_up_node() { [[ $1 != 1 ]] || ipcmk --semaphore 1 | grep -o '[0-9]*$' >id; }
unshare() { command unshare --ipc "$@"; }
start_own_nodes
start -n 2 ./program
drain 1
finish
must_not_harm raised
