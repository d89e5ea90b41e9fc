# MUST NOT MOVE: as dead-system-disk, but the other nodes' library differs in a page that the rank has never read.
# Rule: the drain is refused, and names the library.
version_on() { echo $(($1 == 1 ? 1 : 2)); }
. "$CASES/system_disks.inc"
drain 1
control || grep -q 'lacks this version of .*libcold.so' "$DRAINS" || fail "the drain exited with $DRAIN_STATUS: $(drain_complaint)"
kill "$JOB"
ok
