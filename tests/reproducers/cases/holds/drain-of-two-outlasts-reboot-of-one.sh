# One command drains a spare and a node that takes long. The spare crashes meanwhile, and is still booting when the command ends.
# Rule (draining.md, holds.md): after exit 0 the node may lose power, so it stays closed "through the boot in which the node returns". In a control run it is drained once more while it is off.
. "$CASES/../operator/operator.bash"
build ../control/large.c
make_ssh_hosts 3
NODES=(--ssh "$SSH" --host 10.9.0.10,10.9.0.11,10.9.0.12 --spares 1 "${SHARED_DISK[@]}")
start -n 2 ./program
order drain 10.9.0.11 10.9.0.12 --oversubscribe --bandwidth 30MB/s &
both=$!
await 20 node_is 10.9.0.12 drained && await 30 is_off 2 && ! is_over $both || fail "set-up: $(last_words)"
wait $both || { grep -q '^ferry: 10.9.0.12' "$DRAINS" && ok; fail "set-up: $(last_words)"; }
! control || order drain 10.9.0.12 || fail "set-up: $(last_words)"
plug_in 2; boot 2
takes_ranks() { sleep 1; has_ranks 10.9.0.12; }
await 50 takes_ranks
await 30 is_off 2; plug_in 2
finish
((JOB_STATUS == 0)) || fail "\"$(last_words)\", exit 0; it then took a rank, and the job ended with $JOB_STATUS"
must_be_right "${BOTH[@]}"
