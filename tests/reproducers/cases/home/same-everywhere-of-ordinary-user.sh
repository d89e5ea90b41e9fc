# MUST MOVE: as same-everywhere-is-read-only, for an ordinary user.
AS_USER=1
. "$CASES/same-everywhere-is-read-only.sh"
