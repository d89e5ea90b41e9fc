# As trial-writable-name-seen, but the rank writes a result of that name, which must come home.
WRITES=1
. "$CASES/trial-writable-name-seen.sh"
