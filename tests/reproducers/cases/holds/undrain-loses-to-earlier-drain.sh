# A drained node is cut off, and is drained once more meanwhile. Its network returns, and `ferry undrain` is given at once.
# Rule (holds.md): "`ferry undrain NODE` lifts all holds". A control run has no second drain.
. "$CASES/../operator/operator.bash"
build ../control/idle.c
make_key; make_hosts 3
for i in 0 1 2; do start_agent_on $i; done
NODES=(--launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11,10.9.0.12 --spares 1)
start -n 2 ./program
order drain 10.9.0.12 || fail "set-up: $(last_words)"
unplug 2
if control; then sleep 10; else order drain 10.9.0.12 || fail "set-up: $(last_words)"; fi
plug_in 2
await 20 order undrain 10.9.0.12 || fail "set-up: $(last_words)"
sleep 12
is_closed 10.9.0.12 && fail "undrain said \"$(last_words)\", exit 0, and the node is $(node_field 10.9.0.12 state)"
finish
must_be_right "${BOTH[@]}"
