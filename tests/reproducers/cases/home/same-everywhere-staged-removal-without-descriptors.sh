# MUST MOVE: as same-everywhere-removal-without-descriptors, but the file is the spare's own.
REMOVED=forcing.nc
. "$CASES/same-everywhere-removal-without-descriptors.sh"
