# A moved rank removes its large input and writes a small result. Root's cleaner on the spare takes files over 4 MB, of which the job has none.
# Rule: the result comes home, at the latest by `ferry recover`. A control run has no cleaner.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run; head -c 8M /dev/urandom >run/input'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 'rm input; echo result >output; sync -f .'
control || on $N1 'find . -type f -size +4M -print -delete'
end_job
recover || recover
on $N0 'test -s run/output' || fail "the job ended with $JOB_STATUS, and recover with $RECOVER_STATUS: $SAID"
ok
