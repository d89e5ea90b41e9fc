# MUST NOT HARM: two nodes are drained onto one spare, and their ranks each have a local file of the same name.
# Rule: the dry run and the drain have the same exit status. A control run drains only one of the nodes.
. "$CASES/disks.bash"
build
stage() { :; }
start_nodes_with_disks
NODES=(--launcher none --key "$SCRATCH/key" --spares 1 --host 127.0.0.10:1,127.0.0.11:1,127.0.0.12:2)
start -n 2 ./program
nodes=(127.0.0.10 127.0.0.11)
control && nodes=(127.0.0.11)
"$FERRY" drain "${nodes[@]}" --dry-run >dry.log 2>&1
dry=$?
"$FERRY" drain "${nodes[@]}" >"$DRAINS" 2>&1
real=$?
finish
check_job "rank 0 has state 10" "rank 1 has state 11"
((dry == real)) || fail "the dry run exited with $dry and the drain with $real: $(drain_complaint)"
ok
