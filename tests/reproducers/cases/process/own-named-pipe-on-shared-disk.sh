# MUST MOVE: as own-named-pipe, in a directory that all nodes see.
SHARED=1
. "$CASES/own-named-pipe.sh"
