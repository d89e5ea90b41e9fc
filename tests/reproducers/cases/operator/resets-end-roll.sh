# While a roll's command runs, the firewall of the roll's host answers TCP with resets for 4 s. `ferry status --watch` runs there too.
# Rule: neither takes the live job for ended. In a control run the firewall drops the packets.
. "$CASES/operator.bash"
need nft
build ../control/idle.c
make_ssh_hosts 3
NODES=(--ssh "$SSH" --host 10.9.0.10,10.9.0.11,10.9.0.12 --spares 1 "${SHARED_DISK[@]}")
start -n 2 ./program
"$FERRY" status --watch >"$SCRATCH/status.log" &
watcher=$!
order roll --no-reboot 10.9.0.12 --grace 0 --exec 'touch patching; until [ -e patched ]; do sleep 0.1; done' &
roll=$!
await 30 test -e patching -a -s "$SCRATCH/status.log" || fail "set-up: $(last_words)"
answer="reject with tcp reset"
control && answer=drop
nft "add table inet wall; add chain inet wall out { type filter hook output priority 0; };
  add rule inet wall out oifname eth0 tcp dport != 22 $answer" || skip "needs nftables' reject"
sleep 4
nft delete table inet wall
touch patched
wait $roll || wrong="the roll says: $(last_words 2)"
is_over $watcher && wrong+=" status --watch has exited"
finish
check_job "${BOTH[@]}"
[[ -z ${wrong:-} ]] || fail "the job ran on, but $wrong"
ok
