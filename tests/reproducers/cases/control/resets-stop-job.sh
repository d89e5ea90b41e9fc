# For 30 s one node has a firewall that answers all TCP with resets.
# Rule: its agent lives, so the job goes on.
. "$CASES/ipv6_firewall.bash" "reject with tcp reset"
