# NO DRAIN: the hosts are named by their addresses in a tunnel device, over a faster network, with no option.
# Rule: no MPI message is seen outside the tunnel.
. "$CASES/tunnels.bash"
NODES=(--launcher none --key key --host 10.7.0.10,10.7.0.11)
LAUNCH_UNDER=(on_node 0)
start -n 2 ./program
must_stay_in_tunnel
