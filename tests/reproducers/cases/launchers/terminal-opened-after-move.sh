# MUST MOVE: a rank with local files moves to a node with other disks. A program that it then starts opens /dev/stdout.
# Rule: that is still a terminal, and can be written.
set_up_node() { mkdir "$SCRATCH/tmp$1"; mount --bind "$SCRATCH/tmp$1" "$TMPDIR"; }
start_own_nodes
start --emulate openmpi4 -n 2 sh -c 'touch $TMPDIR/mine; [ $FERRY_RANK = 0 ] || touch ready; until [ -e stop ]; do sleep 0.05; done; sh -c "test -t 1 && echo terminal >/dev/stdout"'
drain 1
finish
must_move terminal terminal
