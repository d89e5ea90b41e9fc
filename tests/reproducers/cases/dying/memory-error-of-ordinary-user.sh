# MUST MOVE: as memory-error, but as the user nobody.
. "$CASES/as_nobody.inc"
. "$CASES/memory-error.sh"
