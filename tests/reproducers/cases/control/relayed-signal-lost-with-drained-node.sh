# Rank 1 runs in a second allocation. The lowest node is drained and switched off, and a second later Slurm signals the job.
# Rule: each rank gets the signal once. A control run leaves that node on.
. "$CASES/second_allocation.bash"
"$FERRY" drain n0 >>"$DRAINS" 2>&1 || fail "set-up: the drain failed: $(drain_complaint)"
sleep 3
control || power_off 0
sleep 1
timeout 20 scancel --signal=USR1 1
sleep 15
finish
must_be_right "rank "{0,1}" got 1"
