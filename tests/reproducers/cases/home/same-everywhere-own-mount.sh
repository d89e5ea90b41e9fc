# MUST MOVE: as same-everywhere-is-read-only, with input that is a nearly full mount of its own.
MOUNTS='mkdir -p case/input; mount -t tmpfs -o size=8M input case/input'
. "$CASES/same-everywhere-is-read-only.sh"
