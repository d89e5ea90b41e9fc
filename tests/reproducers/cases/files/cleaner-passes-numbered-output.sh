# A moved rank writes forty numbered files, each with an ending of its own, and then a large one. Root's cleaner on the spare takes large files.
# Rule (limits.md): the job ends with 125.
. "$CASES/files.bash"
make_site 2
on $N0 'mkdir run'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 'for step in $(seq 40); do echo $step >log.$step; done'
comes_true 60 'test -e log.40' || fail "set-up: no early copy comes"
rank 0 'head -c 2M /dev/urandom >draft; mv draft history.nc'
comes_true 60 'test -e history.nc' || fail "set-up: no early copy comes"
inside $N1 find "$DISK" -type f -size +1M -delete
end_job
((JOB_STATUS == 125)) || fail "the job ended with $JOB_STATUS, and the first node has $(at_home 'ls -d h*')"
ok
