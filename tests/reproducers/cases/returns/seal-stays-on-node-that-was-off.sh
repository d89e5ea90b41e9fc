# A rank only reads its input. Its node is drained, is off when the job ends, and then runs the next job.
# Rule: after that job and `ferry recover`, the node has nothing of ferry's. In a control run the node stays on.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run; echo grid >run/grid'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
control || switch_off $N0
end_job
connect $N0
start_job -n 1 --spares 1
rank 0 true
end_job
recover || fail "recover exited $RECOVER_STATUS: $SAID"
[[ $(on $N0 'ls -A') == run ]] || fail "the node has: $(on $N0 'ls -A')"
ok
