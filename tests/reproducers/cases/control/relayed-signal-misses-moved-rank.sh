# Rank 1 runs in a second allocation, on a node that the lowest cannot reach. Slurm signals the job, and the rank then moves to the first allocation.
# Rule: each rank gets the signal once. A control run has no cut.
. "$CASES/second_allocation.bash"
control || on 1 ip route add blackhole 10.9.0.10
sleep 6
scancel --signal=USR1 1 || fail "set-up: Slurm does not signal the job"
sleep 8
"$FERRY" drain n1 --to n2 >>"$DRAINS" 2>&1 || fail "set-up: the drain failed: $(drain_complaint)"
control || on 1 ip route delete blackhole 10.9.0.10
sleep 8
finish
must_be_right "rank "{0,1}" got 1"
