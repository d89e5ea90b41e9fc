# NO DRAIN: the hosts are named by their addresses in a tunnel whose device has the type of GRE over IPv6.
# Rule: no MPI message is seen outside the tunnel. In a control run it has the type of GRE over IPv4.
LINK_TYPE=823
control && LINK_TYPE=778
. "$CASES/tunnel-device-bypassed.sh"
