# MUST MOVE: all name servers go down once the job has started, before its nodes have dialed each other.
# Rule: the drain succeeds, and the job ends with 0. A control run keeps the servers.
. "$CASES/control.inc"
build late-pair.c
make_key
make_hosts 5
use_name_servers
for i in 0 1 2 3 4; do start_agent_on $i --name n$i; done
NODES=(--launcher none --key "$SCRATCH/key" --host n0,n1,n2,n3,n4 --spares 1)
start -n 4 --node-timeout 20 ./program
control || touch silent-10.9.0.{1,2}
"$FERRY" drain n1 --timeout 60 >>"$DRAINS" 2>&1
DRAIN_STATUS=$?
finish
must_move "sum 6"
