# A moved rank renames step1.tmp, and turns its input into step2.tmp. The job is killed, and the spare's epilog removes *.tmp.
# Rule: the first node keeps the input or gets what was made from it. A control run has no epilog.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run; echo measurements >run/input; echo 1 >run/step1.tmp; sync -f .'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 'mv step1.tmp step1.nc; cp input step2.tmp; sync -f .; rm input'
kill_job
control || on $N1 'find . -type f -name "*.tmp" -delete'
recover
on $N0 'grep -rq measurements run' || fail "recover exited $RECOVER_STATUS, and the first node has only: $(on $N0 'ls run')"
ok
