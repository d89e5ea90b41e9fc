# NO DRAIN: as second-network-half-dead, but five nodes pass a long message on, one after the other.
# Rule: the job loses about the 30 s that one link does, and not that time for each link.
. "$CASES/networks.inc"
build in-turn.c
make_nodes 3
add_network 1
name_nodes_in_hosts_file
start_agents
NODES[-1]=0 # no spares
start --interface eth1 -n 5 ./program
(($(received n4 eth1) > 60000)) || fail "set-up: the messages do not take eth1"
fault ip saddr 10.201.0.0/24 ip length gt 300 drop
finish_within 45 "the job has stood still for 45 s, and eth0 is healthy: $(complaint)"
must_be_right done
