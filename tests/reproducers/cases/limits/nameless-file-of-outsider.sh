# MUST MOVE: a rank has a deleted file open, of a server that hides no name. A process on another machine writes it after the drain.
# Rule: the rank goes on with a copy. That is a limit: nothing shows the outsider, and no name leads to the file.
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
control && must_be_right "it read new"
must_move "it read old"
