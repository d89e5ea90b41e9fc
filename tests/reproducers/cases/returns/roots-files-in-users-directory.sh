# A job of root's works in case/run, and keeps a log in case/output. The case was unpacked by tar, and so belongs to another user. The disk is like /tmp.
# Rule (local-files.md): all that root owns there travels and comes home, or the drain is refused by name. In a control run the directories are root's.
AS_USER=0
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do
  on $node "chmod 1777 .; mkdir -p case/run case/output; chown -R $(control && echo 0 || echo 1000) case"
done
WORK=$DISK/case/run start_job -n 1 --spares 1
rank 0 "echo 'day 9' >>../output/log"
ferry drain $N0 >>"$DRAINS" 2>&1
DRAIN_STATUS=$?
rank 0 "echo 'day 18' >>../output/log; xargs <../output/log"
end_job
[[ $(on $N0 'xargs <case/output/log') == "day 9 day 18" ]] ||
  fail "the drain exited with $DRAIN_STATUS and the job with $JOB_STATUS; the rank read \"$(<"$OUT")\", and the first node has \"$(on $N0 'xargs <case/output/log')\""
must_not_harm "day 9 day 18"
