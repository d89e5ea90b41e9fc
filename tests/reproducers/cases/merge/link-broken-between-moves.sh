# As link-made-between-moves, but the backup is a hard link at first, and becomes a copy.
BEFORE='ln restart@ backup@' AFTER='rm backup@; cp -p restart@ backup@'
. "$CASES/link-made-between-moves.sh"
