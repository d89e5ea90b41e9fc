# Two machines differ in one mount. /var/tmp is a plain directory on the first, and a file system of its own on the spare. The rank keeps a log there.
# Rule (local-files.md): the log travels and comes home, or the drain is refused by name. In a control run it is a mount on both.
. "$CASES/machines.bash"
make_machines 2
for node in $(control && echo $N0) $N1; do inside $node mount -t tmpfs own /var/tmp; done
WORK=$TOP start_job -n 1 --spares 1 "${SHARED[@]}"
rank 0 'echo "day 9" >>/var/tmp/log'
ferry drain $N0 >>"$DRAINS" 2>&1
DRAIN_STATUS=$?
rank 0 'echo "day 18" >>/var/tmp/log; xargs </var/tmp/log'
end_job
at_home=$(on $N0 'xargs </var/tmp/log')
[[ $at_home == "day 9 day 18" ]] ||
  fail "the drain exited with $DRAIN_STATUS and the job with $JOB_STATUS; the rank read \"$(<"$OUT")\", and the first node has \"$at_home\""
must_not_harm "day 9 day 18"
