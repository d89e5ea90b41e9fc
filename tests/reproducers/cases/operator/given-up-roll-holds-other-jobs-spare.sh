# A roll of job a fails on a machine that is a spare of job b too. The user gives the roll up, as patching.md says, and reboots the machine.
# Rule (holds.md): job b has its spare again. In a control run job a has a plain drain in place of the roll.
. "$CASES/operator.bash"
build ../control/idle.c
make_ssh_hosts 3
NODES=(--ssh "$SSH" --host 10.9.0.10,10.9.0.12 --spares 1 "${SHARED_DISK[@]}")
OUT=$SCRATCH/a.log ERR=$SCRATCH/a-err.log start --job a -n 1 ./program
rm ready
NODES=(--ssh "$SSH" --host 10.9.0.11,10.9.0.12 --spares 1 "${SHARED_DISK[@]}")
start --job b -n 1 ./program
if control; then order drain --job a 10.9.0.12; else ! order roll --no-reboot --job a 10.9.0.12 --exec false; fi || fail "set-up: $(last_words)"
order undrain --job a 10.9.0.12 || fail "set-up: $(last_words)"
reboot 2
state_in_b() { "$FERRY" status --job b --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["nodes"][1]["state"])'; }
await 40 eval '[[ $(state_in_b) == spare ]]' ||
  fail "40 s after the reboot job b has: $("$FERRY" status --job b | grep 10.9.0.12 | tr -s ' ')"
finish
must_be_right "rank 0 "{begins,ends}
