# MUST MOVE: as same-everywhere-own-mount, but the input lies in no root that travels.
INPUT=$PWD/input
. "$CASES/same-everywhere-own-mount.sh"
