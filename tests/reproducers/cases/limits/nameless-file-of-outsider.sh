# MUST NOT HARM: a rank has a deleted file of a file server open, which a process on another machine writes after the drain.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
need bindfs
[[ -c /dev/fuse ]] || skip "needs /dev/fuse"
build
mkdir disk server
echo old >server/table
exec 5<>server/table
set_up_node() { exec 5>&-; bindfs -o direct_io,attr_timeout=1000 server disk; }
start_own_nodes
start -n 2 ./program open 5>&-
drain 1
echo new >&5
finish
must_not_harm "it read new"
