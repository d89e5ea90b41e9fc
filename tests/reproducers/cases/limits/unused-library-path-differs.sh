# MUST MOVE: LD_LIBRARY_PATH names a local directory from which the job loads nothing. It is reached by a link, which names another version on each node.
build ../control/idle.c
export LOCAL=$SCRATCH/local
mkdir "$LOCAL"
set_up_node() { mount -t tmpfs local "$LOCAL"; (cd $LOCAL; N=$1; mkdir -p v$N/lib64; ln -s v$N cuda); }
start_own_nodes
start -n 2 -x LD_LIBRARY_PATH="$LOCAL/cuda/lib64" ./program
drain 1
finish
must_move "rank "{0,1}" "{begins,ends}
