# A job has a health command, one slot on each node and a spare. The roll's command restarts a service, so the health command fails on that node for 3 s.
# Rule (patching.md): the roll exits 0 with every node done. In a control run the health command does not notice.
. "$CASES/../operator/operator.bash"
build ../control/idle.c
make_key; make_hosts 3
for i in 0 1 2; do start_agent_on $i; done
printf '10.9.0.1%s slots=1\n' 0 1 2 >hosts
NODES=(--launcher none --key "$SCRATCH/key" --hostfile hosts --spares 1)
start -n 2 --health-period 1 --health-command "$(control && echo true || echo '! test -e sick-$FERRY_NODE')" ./program
order roll --no-reboot --grace 3 --exec '[ $FERRY_NODE != 10.9.0.12 ] || { touch sick-$FERRY_NODE; sleep 3; rm sick-$FERRY_NODE; }' ||
  fail "the roll exited with $?: $(grep -m1 'stays drained' "$DRAINS"); $(drain_complaint)"
finish
must_be_right "${BOTH[@]}"
