# MUST MOVE: as listener-survives-moves, but each node has a temporary directory of its own.
set_up_node() { mkdir "$SCRATCH/tmp$1" && mount --bind "$SCRATCH/tmp$1" "$TMPDIR"; }
. "$CASES/listener-survives-moves.sh"
