# The spare's scratch disk is mounted noexec. The rank runs a helper from its directory, before and after a drain.
# Rule: it can still do so, or the drain is refused. In a control run the mounts are alike.
. "$CASES/disks.bash"
make_site 2
control || inside $N1 mount -o remount,noexec "$DISK"
on $N0 'mkdir run; cp /bin/true run/helper'
start_job -n 1 --spares 1
rank 0 ./helper
ferry drain $N0 >>"$DRAINS" 2>&1
DRAIN_STATUS=$?
try_rank 0 ./helper || fail "the drain exits $DRAIN_STATUS, and the rank then gets: $(tail -1 "$ERR")"
must_end_well
ok
