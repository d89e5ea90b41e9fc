# As restaged-in-place, by `cp -p`, which leaves the old file only a new time of change.
CP_OPTION=-p
. "$CASES/restaged-in-place.sh"
