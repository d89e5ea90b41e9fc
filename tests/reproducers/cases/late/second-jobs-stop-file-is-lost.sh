# Two jobs in a row are drained onto one spare. Each is told to stop by `touch STOP` there, and removes that file.
# Rule: the file reaches the second job too. In a control run both begin on that node.
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do on $node 'mkdir run; echo settings >run/namelist'; done
! control || HOSTS=$N1,$N0
for job in first second; do
  start_job -n 1 --spares 1 --rejoin manual
  rank 0 true
  control || must_drain $N0
  on $N1 'touch run/STOP'
  try_rank 0 'sleep 5; rm STOP' || fail "the stop file does not reach the $job job"
  sleep 2
  end_job
done
ok
