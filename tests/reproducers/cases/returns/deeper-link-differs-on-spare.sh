# On the first node /var/scratch is a symbolic link to a second disk. The spare has a plain directory there. The rank keeps a log under that name, and works elsewhere.
# Rule (local-files.md): it still has its log, or the drain is refused because the nodes differ in a link. In a control run both nodes have the link.
AS_USER=1
. "$CASES/machines.bash"
make_machines 2
for node in $N0 $(control && echo $N1); do inside $node ln -s /scratch /var/scratch; done
control || inside $N1 mkdir -m 1777 /var/scratch
WORK=$TOP start_job -n 1 --spares 1 "${SHARED[@]}"
rank 0 'echo "day 9" >>/var/scratch/log'
ferry drain $N0 >>"$DRAINS" 2>&1
DRAIN_STATUS=$?
rank 0 'echo "day 18" >>/var/scratch/log; xargs </var/scratch/log'
end_job
at_home=$(on $N0 'xargs </var/scratch/log')
[[ $at_home == "day 9 day 18" ]] ||
  fail "the drain exited with $DRAIN_STATUS and the job with $JOB_STATUS; the rank read \"$(<"$OUT")\", and the first node has \"$at_home\""
must_not_harm "day 9 day 18"
