# A moved rank turns 35 MB of input into as much output, on disks of 64 MB. A prolog gives the first node's files to the owner that they have.
# Rule (files-go-home.md: what the group has removed counts as room): the job ends with 0. A control run has no prolog.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run; head -c 35M /dev/urandom >run/input'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
control || on $N0 'chown -R $(id -u) run'
sleep 2 # Within about a second of the removal, `cp -p` after it would leave the same traces; see limits.md.
rank 0 'rm input; head -c 35M /dev/urandom >output'
end_job
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(tail -2 "$ERR")"
ok
