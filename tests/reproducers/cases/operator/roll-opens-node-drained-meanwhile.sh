# Somebody drains two nodes for faults during a roll: one in its turn, and one before it. The roll reboots both.
# Rule (draining.md): each party lifts only its own hold. A control run reboots nothing, and ends the roll in its first turn.
. "$CASES/operator.bash"
build ../control/idle.c
NODES=(--local 4 --spares 2)
start -n 2 ./program
for i in 2 3; do node_field local$i pid >pid-local$i; done
order roll --reboot --at-once 1 --exec 'touch begun; until [ -e go ]; do sleep 0.1; done; kill -KILL $(cat pid-$FERRY_NODE)' local2 local3 &
roll=$!
await 30 test -e begun && order drain local2 local3 --reason "bad DIMM" || fail "set-up: $(last_words)"
if control; then kill $roll; else touch go; wait $roll || fail "the roll has failed: $(last_words 2)"; fi
is_closed local2 && is_closed local3 || fail "nobody has undrained them, but: $(node_states)"
finish
must_be_right "${BOTH[@]}"
