# MUST MOVE: a rank makes files on a file server, and returns to a node that has cached their absence.
# Rule: the drains succeed, and the job ends with 0 and the undisturbed output.
need bindfs; need_mpi4py
mkdir server served
set_up_node() { bindfs -o attr_timeout=60,entry_timeout=60,negative_timeout=60 server served; [[ $1 != 0 ]] || ! ls served/[a] served/a served/b 2>/dev/null; }
start_own_nodes
NODES[-1]=2
start -n 1 /usr/bin/python3 "$CASES/$NAME.py"
drain 0 --to 127.0.0.11
touch go
await 60 test -e done || fail "set-up: the rank has made no files"
control || "$FERRY" undrain 127.0.0.10 >/dev/null
drain 0 --to 127.0.0.10
finish
must_move 7 "b True"
