# For 30 s one node has a firewall that answers all TCP with resets and all UDP with "port unreachable", and lets no datagram out.
# Rule: its agent lives, so the job goes on.
. "$CASES/ipv6_firewall.bash" "reject with tcp reset; add rule inet wall in iifname eth0 meta l4proto udp reject;
  add chain inet wall out { type filter hook output priority 0; }; add rule inet wall out oifname eth0 meta l4proto udp drop"
