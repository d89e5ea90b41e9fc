# MUST MOVE: as root-changes-system-directory, on an overlay.
# Rule: each change refuses the drain by name. With --local-dir it succeeds, and the rank reads what it wrote.
OVERLAY=1
. "$CASES/root-changes-system-directory.sh"
