# For 12 s the firewall of the launcher's host answers TCP with resets. The job goes on. Then a spare reboots.
# Rule (outages.md, returning-nodes.md): such resets cost only time, and a lost spare returns by itself. In a control run the firewall drops the packets.
. "$CASES/../operator/operator.bash"
need nft
build idle.c
make_ssh_hosts 3
NODES=(--ssh "$SSH" --host 10.9.0.10,10.9.0.11,10.9.0.12 --spares 1 "${SHARED_DISK[@]}")
start -n 2 ./program
await 20 node_is 10.9.0.12 spare || fail "set-up: the spare has not reported"
sleep 2
answer="reject with tcp reset"
control && answer=drop
nft "add table inet wall; add chain inet wall out { type filter hook output priority 0; };
  add rule inet wall out oifname eth0 tcp dport != 22 $answer" || skip "needs nftables' reject"
await 12 is_over "$JOB" && fail "the launcher has ended: $(tail -1 "$ERR")"
nft delete table inet wall
old=$(node_field 10.9.0.12 pid)
reboot 2
is_back() { node_is 10.9.0.12 spare && [[ $(node_field 10.9.0.12 pid) != "$old" ]]; }
await 30 is_back || fail "the spare is not back after 30 s, and $(ps ax -o args | grep -c '[f]erry watch') watches run: $(node_states)"
finish
must_be_right "${BOTH[@]}"
