# MUST MOVE: as same-everywhere-is-read-only, for an ordinary user, and with a mount below the input.
AS_USER=1 BELOW=case/input/grids MOUNTS='mkdir -p case/input/grids; mount -t tmpfs grids case/input/grids'
. "$CASES/same-everywhere-is-read-only.sh"
