# Two jobs on one node add a line each to one table: b before its drain, and a after its own, which came first. The node gets an empty disk.
# Rule: both lines are somewhere on the node afterwards. In a control run the node keeps its disk.
AS_USER=0
. "$CASES/site.bash"
make_site 2
declare -A launchers
in_job() { JOB=${launchers[$1]} ORDERS=$TOP/$1 "${@:2}"; }
on $N0 'mkdir run; echo header >run/table'
for job in a b; do
  mkdir "$TOP/$job"
  ORDERS=$TOP/$job start_job --job $job -n 1 --spares 1 --rejoin manual
  launchers[$job]=$JOB
  in_job $job rank 0 true
done
must_drain --job a $N0 --stay-on
in_job b rank 0 'echo "result of b" >>table; sync -f .'
must_drain --job b $N0
switch_off $N0
control || { unmount_disk $N0; make_disk "$SCRATCH/disk-$N0"; mount_disk $N0; }
connect $N0
in_job a rank 0 'echo "result of a" >>table; sync -f .'
statuses=
for job in a b; do in_job $job end_job; statuses+=" $JOB_STATUS"; done
for job in a b; do
  on $N0 "grep -rq 'result of $job' ." || on $N1 "grep -rq 'result of $job' ." ||
    fail "the jobs ended with$statuses, and no node has the result of $job: $(on $N0 'grep -r . .')"
done
ok
