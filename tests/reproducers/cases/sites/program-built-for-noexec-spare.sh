# The spare's scratch disk is mounted noexec. The rank has only data there, and first makes a helper after a drain.
# Rule: it can run that, or the drain is refused by the name `mounts`. In a control run the mounts are alike.
. "$CASES/disks.bash"
make_site 2
control || inside $N1 mount -o remount,noexec "$DISK"
on $N0 'mkdir run; echo source >run/input'
start_job -n 1 --spares 1
rank 0 true
ferry drain $N0 >>"$DRAINS" 2>&1 || grep -q 'accept mounts' "$DRAINS" || fail "the drain was $(drain_complaint)"
try_rank 0 'cp /bin/true helper && ./helper' || fail "the rank gets: $(tail -1 "$ERR")"
must_end_well
ok
