# A roll of job a patches a machine that is a spare of job b too, with no reboot.
# Rule (holds.md): job b has its spare again after the turn. A control run has no roll.
. "$CASES/operator.bash"
build ../control/idle.c
make_ssh_hosts 3
NODES=(--ssh "$SSH" --host 10.9.0.10,10.9.0.12 --spares 1 "${SHARED_DISK[@]}")
OUT=$SCRATCH/a.log ERR=$SCRATCH/a-err.log start --job a -n 1 ./program
rm ready
NODES=(--ssh "$SSH" --host 10.9.0.11,10.9.0.12 --spares 1 "${SHARED_DISK[@]}")
start --job b -n 1 ./program
control || order roll --no-reboot --job a 10.9.0.12 --grace 1 --exec true || fail "set-up: $(last_words)"
order drain --job b 10.9.0.11 --timeout 20 || fail "job b has lost its spare: $(last_words)"
finish
must_be_right "rank 0 "{begins,ends}
