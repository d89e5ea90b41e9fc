# See trial-draft-at-home.
WRITTEN_ONCE=1
. "$CASES/trial-draft-at-home.sh"
