# MUST MOVE: the network that --interface names fails and comes back. 35 s later a rank moves.
# Rule: its new link takes that network. A control run has the same moves, and no fault.
. "$CASES/networks.inc"
build late-gather.c
make_nodes
add_network 1
name_nodes_in_hosts_file
start_agents
start --interface eth1 -n 2 ./program
move_to() { "$FERRY" move 1 --to "$1" >>"$DRAINS" 2>&1 || fail "set-up: the move to $1 failed"; }
fell_back() { grep -qs 'cannot connect to n[01] by eth1' "$FERRY_HOME"/logs/n[01].log; }
fault ip saddr 10.201.0.0/24 drop
control || await 40 fell_back || fail "set-up: the link never left eth1"
sleep 2
move_to n2
nft flush chain bridge faults cuts
sleep 35
move_to n1
sleep 10
listed=$(received n1 eth0) named=$(received n1 eth1)
sleep 2
listed=$(($(received n1 eth0) - listed)) named=$(($(received n1 eth1) - named))
finish_within 20 "the job hangs"
((named > listed)) || fail "45 s after eth1 came back, the new link put $listed bytes on eth0 and $named on eth1"
must_move "sum 1"
