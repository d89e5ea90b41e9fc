# A job of root's, as in a container, keeps a log in /data/output. That disk has been given to the machine's ordinary user, as is usual in a cloud.
# Rule (local-files.md): a local mount is a root, so the log travels and comes home, or the drain is refused by name. In a control run the disk is root's.
AS_USER=0
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do
  on $node "mkdir run output; chown -R $(control && echo 0 || echo 1000) ."
done
start_job -n 1 --spares 1
rank 0 "echo 'day 9' >>../output/log"
ferry drain $N0 >>"$DRAINS" 2>&1
DRAIN_STATUS=$?
rank 0 "echo 'day 18' >>../output/log; xargs <../output/log"
end_job
[[ $(on $N0 'xargs <output/log') == "day 9 day 18" ]] ||
  fail "the drain exited with $DRAIN_STATUS and the job with $JOB_STATUS; the rank read \"$(<"$OUT")\", and the first node has \"$(on $N0 'xargs <output/log')\""
must_not_harm "day 9 day 18"
