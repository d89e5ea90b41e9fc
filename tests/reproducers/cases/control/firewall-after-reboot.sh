# Under salloc, a drained node reboots. Later a firewall on the login node refuses its calls to the nodes for 30 s.
# Rule: the job goes on, and ends with 0. A control run has no reboot.
. "$CASES/control.inc"
need nft
build idle.c
SLURM_SETTINGS=ReturnToService=2 start_slurm 3
salloc --quiet --nodes=3 ferry run --bind-to none --spares 1 -n 2 --node-timeout 10 ./program >"$OUT" 2>"$ERR" </dev/null &
JOB=$!
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
ferry drain n1 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
control || reboot_node 1
nft 'add table ip t; add chain ip t o { type filter hook output priority 0; }; add rule ip t o ip daddr 10.9.0.10-10.9.0.12 meta l4proto tcp reject with tcp reset' || fail "set-up: nft"
sleep 30
nft flush ruleset
finish
must_be_right "${BOTH[@]}"
