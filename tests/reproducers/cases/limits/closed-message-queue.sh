# MUST NOT HARM: a rank has closed a POSIX message queue that still holds a message.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
[[ -d /proc/sys/fs/mqueue ]] || skip "needs POSIX message queues"
build
set_up_node() { :; }
unshare() { command unshare --ipc "$@"; }
start_own_nodes
start -n 2 ./program
drain 1
finish
must_not_harm "the message is kept"
