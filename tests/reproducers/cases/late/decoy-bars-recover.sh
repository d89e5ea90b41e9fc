# A moved rank removes its large input and writes a small result. Root's cleaner on the spare takes files over 4 MB, of which the job has none.
# Rule: the result comes home, at the latest by `ferry recover`. That sets the input aside, and exits 1. A control run has no cleaner.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run; head -c 8M /dev/urandom >run/input'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 'rm input; echo result >output; sync -f .'
control || on $N1 'find . -type f -size +4M -print -delete'
end_job
recover && ! control && fail "recover exited 0, although the cleaner may have taken the input"
control || on $N0 'test ! -e run/input; test -s run/input.before-ferry-*' || fail "the input is not set aside: $SAID"
on $N0 'test -s run/output' || fail "the job ended with $JOB_STATUS, and recover with $RECOVER_STATUS: $SAID"
ok
