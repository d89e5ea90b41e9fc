# The script moves a checkpoint directory aside. The model publishes the next one under the same name, and ends.
# Rule (MUST MOVE): the job ends with 0, and the first node has both, as under mpirun.
. "$CASES/files.bash"
make_site 2
on $N0 'mkdir run run/kept'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
drain_first_node
checkpoint() { echo "mkdir draft; echo 'day $1' >draft/field; rm -rf restart; mv draft restart"; }
rank 0 "$(checkpoint 9)"
comes_true 40 'test -e restart' || fail "set-up: the checkpoint does not reach the first node"
at_home 'mv restart kept/9'
rank 0 "$(checkpoint 18); touch $ORDERS/stop"
end_job
found=$(at_home 'grep -r . | sort | xargs')
[[ "$JOB_STATUS $found" == "0 kept/9/field:day 9 restart/field:day 18" ]] || fail "status $JOB_STATUS, and the node has $found"
ok
