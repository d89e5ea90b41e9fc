# Two jobs leave one node, which gets an empty disk. Job b works its tasks off and removes each. Job a, which has only carried them, ends first.
# Rule: both end with 0, and no task is left. In a control run the node keeps its disk.
AS_USER=0
. "$CASES/site.bash"
make_site 2
declare -A launchers
in_job() { JOB=${launchers[$1]} ORDERS=$TOP/$1 "${@:2}"; }
on $N0 'mkdir -p a b/tasks; echo 1 >b/tasks/1'
for job in a b; do
  mkdir "$TOP/$job"
  WORK=$DISK/$job ORDERS=$TOP/$job start_job --job $job -n 1 --spares 1 --rejoin manual
  launchers[$job]=$JOB
  in_job $job rank 0 true
done
must_drain --job a $N0 --stay-on
must_drain --job b $N0
switch_off $N0
control || { unmount_disk $N0; make_disk "$SCRATCH/disk-$N0"; mount_disk $N0; }
connect $N0
in_job a end_job
in_job b rank 0 'cat tasks/1 >results; rm tasks/1'
in_job b end_job
left=$(on $N0 'ls b/tasks')
[[ $JOB_STATUS == 0 && -z $left ]] || fail "status $JOB_STATUS, and these tasks are left: $left"
ok
