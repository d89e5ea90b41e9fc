# Each node has a second disk, which is empty until the job writes its result there at the end. The first spare's is remounted read-only while the job runs. The rank moves there, and on to a sound node.
# Rule (local-files.md): the root travels on with the next move, and goes home. In a control run that disk is read-only from before the launch.
. "$CASES/site.bash"
make_site 3
mkdir results
for node in $N0 $N1 $N2; do inside $node mount -t tmpfs -o mode=755,uid=$OWNER results "$TOP/results"; done
! control || inside $N1 mount -o remount,ro "$TOP/results"
on $N0 'mkdir run'
start_job -n 1 --spares 2 --rejoin manual
rank 0 true
inside $N1 mount -o remount,ro "$TOP/results"
must_drain $N0 --to $N1
must_drain $N1 --to $N2
rank 0 "echo 42 >'$TOP/results/result'"
end_job
recover
on $N0 "test -s '$TOP/results/result'" ||
  fail "the job ended with $JOB_STATUS, recover with $RECOVER_STATUS, and the result is not at home; the last spare has \"$(on $N2 "ls '$TOP/results'")\": $SAID"
ok
