# MUST MOVE: a drained node comes back under its name with another address, which only a slow name server tells.
# Rule: the node rejoins and takes a rank, and the job ends with 0. A control run keeps both servers.
. "$CASES/control.inc"
build idle.c
make_key
make_hosts 4
use_name_servers
for i in 0 1 2; do start_agent_on $i --name n$i; done
NODES=(--launcher none --key "$SCRATCH/key" --host n0,n1,n2 --spares 1)
start -n 2 ./program
"$FERRY" drain n1 >>"$DRAINS" 2>&1 || fail "set-up: the first drain failed"
power_off 1
control || touch silent-10.9.0.1
echo 13 >address-of-n1
start_agent_on 3 --name n1
has_rejoined() { [[ $(node_field n1 pid) == "$1" ]]; }
await 70 has_rejoined $! || fail "n1 has not rejoined"
getent ahostsv4 n1 && getent ahostsv4 n1 # The other nodes have had their answers by then.
"$FERRY" drain n2 --to n1 --timeout 30 >>"$DRAINS" 2>&1
DRAIN_STATUS=$?
finish
must_move "${BOTH[@]}"
