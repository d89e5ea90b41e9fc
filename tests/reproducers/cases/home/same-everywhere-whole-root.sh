# MUST MOVE: as same-everywhere-is-read-only, but the input lies in no root that travels.
INPUT=../input MOUNTS='mkdir -p ../input; mount -t tmpfs input ../input'
. "$CASES/same-everywhere-is-read-only.sh"
