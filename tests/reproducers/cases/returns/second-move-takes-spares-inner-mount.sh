# On the first spare, the job's directory is a file system of its own within the scratch disk, as a dataset or a tmpfs is. The rank is drained to it, and then on to another spare.
# Rule (local-files.md): it still has its log, and the log comes home; or a drain is refused by name. In a control run that spare has no such mount.
. "$CASES/site.bash"
make_site 3
for node in $N0 $N1; do on $node 'mkdir run'; done
control || inside $N1 mount -t tmpfs -o uid=$OWNER,mode=755 own "$DISK/run"
start_job -n 1 --spares 2
day() { rank 0 "echo 'day $1' >>'$DISK/run/log'"; }
day 9
must_drain $N0 --to $N1
day 18
ferry drain $N1 --to $N2 >>"$DRAINS" 2>&1
DRAIN_STATUS=$?
day 27
rank 0 'xargs <log'
end_job
at_home=$(on $N0 'xargs <run/log')
[[ $at_home == "day 9 day 18 day 27" ]] ||
  fail "the drain exited with $DRAIN_STATUS and the job with $JOB_STATUS; the rank read \"$(<"$OUT")\", and the first node has \"$at_home\""
must_not_harm "day 9 day 18 day 27"
