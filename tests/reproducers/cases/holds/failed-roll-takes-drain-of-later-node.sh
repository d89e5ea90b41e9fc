# A spare is drained for a fault. A roll names another node and then that one, fails on the first, and is given up with `ferry undrain`. Later a roll of all nodes follows, with another command.
# Rule (patching.md): "A roll of all nodes does not start while one is drained". HOW=reboot: the node is mended and rebooted instead, and must return. A control run has no first roll.
. "$CASES/../operator/operator.bash"
build ../control/idle.c
make_key; make_hosts 4
for i in 0 1 2 3; do start_agent_on $i; done
NODES=(--launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11,10.9.0.12,10.9.0.13 --spares 2)
start -n 2 ./program
order drain 10.9.0.13 --reason "bad DIMM" || fail "set-up: $(last_words)"
if ! control; then
  order roll --no-reboot --grace 0 --at-once 1 --exec false 10.9.0.12 10.9.0.13 && fail "set-up: the first roll succeeded"
  order undrain 10.9.0.12 || fail "set-up: $(last_words)"
fi
"$FERRY" status
if [[ ${HOW:-} == reboot ]]; then
  await 30 is_off 3; plug_in 3; start_agent_on 3
  await 30 node_is 10.9.0.13 spare || fail "after its reboot the node is $(node_field 10.9.0.13 state): $(grep 'being drained' "$ERR" | tail -1)"
else
  order roll --no-reboot --grace 0 --exec true
  is_closed 10.9.0.13 || fail "the roll of all nodes has run, and the faulty node is $(node_field 10.9.0.13 state)"
fi
finish
must_be_right "${BOTH[@]}"
