# As power-lost-in-early-copy, but the copies are on the list and do not have their names yet.
POINT=early.staged
. "$CASES/power-lost-in-early-copy.sh"
