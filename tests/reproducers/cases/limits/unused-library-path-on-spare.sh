# MUST MOVE: LD_LIBRARY_PATH names a local directory that only the spare has. It has no library that the job uses.
build ../control/idle.c
export LOCAL=$SCRATCH/local
mkdir "$LOCAL"
set_up_node() { mount -t tmpfs local "$LOCAL"; (($1 != 2)) || install -D /dev/null "$LOCAL/cuda/lib64/libother.so"; }
start_own_nodes
start -n 2 -x LD_LIBRARY_PATH="$LOCAL/cuda/lib64" ./program
drain 1
finish
must_move "rank "{0,1}" "{begins,ends}
