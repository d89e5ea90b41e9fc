# A job of ferry 0.2.0 runs while ferry is upgraded. A second job is then started with the same --job.
# Rule: it is refused with 2, and ferry does not call the running job silent. In a control run both releases are this one.
. "$CASES/upgrade.bash"
make_site 2
for node in ${HOSTS//,/ }; do on $node 'mkdir run'; done
start_job --job ocean -n 1 --spares 1
rank 0 true
upgrade
said=$(ferry run --job ocean --launcher ssh --ssh "$SCRATCH/ssh" --host $N0 -n 1 true 2>&1)
second=$?
rank 0 true
((second == 2)) || fail "the second job ran and ended with $second: $said"
ok
