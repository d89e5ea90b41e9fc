# Each node has a second disk, which is empty until the job writes its result there at the end. The first spare's is read-only. The rank moves there, and on to a sound node.
# Rule (README): the job's local files go home. In a control run the first spare's disk is writable.
. "$CASES/site.bash"
make_site 3
mkdir results
for node in $N0 $N1 $N2; do inside $node mount -t tmpfs -o mode=755,uid=$OWNER results "$TOP/results"; done
control || inside $N1 mount -o remount,ro "$TOP/results"
on $N0 'mkdir run'
start_job -n 1 --spares 2 --rejoin manual
rank 0 true
ferry drain $N0 --to $N1 >>"$DRAINS" 2>&1 || { ! control && ok; fail "set-up: the drain failed"; }
must_drain $N1 --to $N2
rank 0 "echo 42 >'$TOP/results/result'"
end_job
on $N0 "test -s '$TOP/results/result'" ||
  fail "the job ended with $JOB_STATUS, and its result is not at home; the last spare has: $(on $N2 "ls '$TOP/results'")"
ok
