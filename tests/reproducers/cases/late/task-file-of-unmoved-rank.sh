# Rank 0 moves in beside rank 1. The script gives rank 1's node a small task file, and each rank does the tasks that it finds.
# Rule: the task is done once. A control run moves nothing.
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do on $node 'mkdir run'; done
HOSTS=$N0:1,$N1:2
start_job -n 2 --rejoin manual
rank 0 true
control || must_drain $N0
on $N1 'echo task >run/7.task'
work='sleep 2; for task in *.task; do [ ! -e $task ] || { mv $task $task.mine; cat $task.mine; }; done'
rank 0 "$work"
rank 1 "$work"
end_job
must_be_right task
