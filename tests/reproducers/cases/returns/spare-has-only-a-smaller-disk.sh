# An ordinary user's job works on a scratch disk. On the first spare that disk is read-only, and only a far smaller one is left. The second spare is sound.
# Rule (store-sites.md): MUST MOVE, to the second spare, where the result fits. A drain to the first is refused, unless the user accepts it.
AS_USER=1
. "$CASES/site.bash"
make_site 3
mkdir small
DISK_SIZE=12M make_disk "$SCRATCH/small" && inside $N1 mount -o loop "$SCRATCH/small" "$TOP/small" || skip "needs loop devices"
inside $N1 rmdir "$TOP/small/lost+found"
inside $N0 mount -t tmpfs -o mode=700,uid=$OWNER,gid=$OWNER small "$TOP/small"
inside $N1 mount -o remount,ro "$DISK"
on $N0 'mkdir run'
start_job -n 1 --spares 2
rank 0 'echo "day 9" >restart'
ferry drain $N0 --to $N1 --dry-run 2>&1 | grep -q "has only" || fail "a dry run does not find the small disk"
ferry drain $N0 --to $N1 --dry-run --accept mounts >>"$DRAINS" 2>&1 || fail "the option does not help: $(drain_complaint)"
control || must_drain $N0
rank 0 'head -c 30M /dev/zero >result; wc -c <result'
end_job
[[ $(on $N0 'wc -c <run/result') == 31457280 ]] || fail "the job ended with $JOB_STATUS, and its result is cut short: $(complaint)"
must_move 31457280
