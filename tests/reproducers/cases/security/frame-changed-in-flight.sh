# NO DRAIN: someone on the path between two nodes sets one bit in each of three packets of an MPI message.
# Rule: the job's output is undisturbed, or the job stops with 125. A veth checks no sums, as if he had mended them.
. "$HERE/cases/network/networks.inc"
build
make_nodes
name_nodes_in_hosts_file
start_agents
start -n 2 ./program
fault ip saddr 10.200.0.1 ip daddr 10.200.0.2 ip length gt 1400 @th,8000,64 0 numgen inc mod 1000000 lt 3 @th,8000,8 set 1
finish_within 60 "the job hangs"
((JOB_STATUS == 125)) && ! control && ok
must_be_right "sum 0"
