# An ordinary user's scratch directory lies in one of root's that may be entered but not listed, on a disk that everybody may write: /scratch 1777, /scratch/jobs 711.
# The rank keeps a log there, and opens it for each line. Rule (local-files.md): the files travel and come home, or the drain is refused by name.
# In a control run the directory above it may be listed.
AS_USER=1
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do
  inside $node sh -ec "cd '$DISK'; chown 0:0 .; chmod 1777 .; mkdir -m $(control && echo 755 || echo 711) jobs; install -d -o $OWNER -g $OWNER jobs/17"
done
WORK=$TOP start_job -n 1 --spares 1
rank 0 "echo 'day 9' >>'$DISK/jobs/17/log'"
ferry drain $N0 >>"$DRAINS" 2>&1
DRAIN_STATUS=$?
rank 0 "echo 'day 18' >>'$DISK/jobs/17/log'; xargs <'$DISK/jobs/17/log'"
end_job
[[ $(on $N0 'xargs <jobs/17/log') == "day 9 day 18" ]] ||
  fail "the drain exited with $DRAIN_STATUS and the job with $JOB_STATUS; the rank read \"$(<"$OUT")\", and the first node has \"$(on $N0 'xargs <jobs/17/log')\""
must_not_harm "day 9 day 18"
