# On a disk that everybody may write, root has staged a restart file on each node and given it to the user, but has kept its directory: /scratch 1777, /scratch/case 755.
# The rank rewrites it in place. Rule (local-files.md): all that the user owns there travels and comes home, or the drain is refused by name.
# In a control run the disk's top is not writable, so that the file is in no root.
AS_USER=1
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do
  inside $node sh -ec "cd '$DISK'; chown 0:0 .; chmod $(control && echo 755 || echo 1777) .; mkdir -m 755 case; echo 'day 0' >case/restart; chown $OWNER case/restart"
done
WORK=$TOP start_job -n 1 --spares 1
rank 0 "echo 'day 9' >'$DISK/case/restart'"
ferry drain $N0 >>"$DRAINS" 2>&1
DRAIN_STATUS=$?
rank 0 "cat '$DISK/case/restart'; echo 'day 18' >'$DISK/case/restart'"
end_job
[[ $(on $N0 'cat case/restart') == "day 18" ]] ||
  fail "the drain exited with $DRAIN_STATUS and the job with $JOB_STATUS; the rank read \"$(<"$OUT")\" after it had written \"day 9\", and the first node has \"$(on $N0 'cat case/restart')\""
must_not_harm "day 9"
