# MUST MOVE: a node is drained and opened again, and another node is then drained onto it.
# The first rank's directory, which the drain has emptied, must not bar the second rank.
. "$CASES/disks.bash"
build
stage() { :; }
start_nodes_with_disks
start -n 2 ./program
drain 1
control || "$FERRY" undrain "$DRAINED"
drain 0
finish
must_move "rank "{0,1}" has its log"
