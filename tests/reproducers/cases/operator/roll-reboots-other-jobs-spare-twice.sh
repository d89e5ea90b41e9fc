# A roll of job a patches a machine that is a spare of job b too. Its command reboots it twice. In between, job b's health command drains another node.
# Rule (patching.md, draining.md): the machine takes no rank while the command runs, however often it reboots. In a control run job b stays healthy.
. "$CASES/operator.bash"
build ../control/idle.c
make_ssh_hosts 3
NODES=(--ssh "$SSH" --host 10.9.0.10,10.9.0.12 --spares 1 "${SHARED_DISK[@]}")
OUT=$SCRATCH/a.log ERR=$SCRATCH/a-err.log start --job a -n 1 ./program
rm ready
NODES=(--ssh "$SSH" --host 10.9.0.11,10.9.0.12 --spares 1 "${SHARED_DISK[@]}")
start --job b -n 1 --health-period 1 --health-command '! test -e sick-$FERRY_NODE' ./program
order roll --job a 10.9.0.12 --reboot --exec 'touch patching; sleep 100' &
await 40 test -e patching || { ! control && grep -q 'must stay on' "$DRAINS" && ok; fail "set-up: $(last_words)"; }
reboot 2
control || { touch sick-10.9.0.11; await 45 has_ranks 10.9.0.12 --job b; }
reboot 2
finish
((JOB_STATUS == 0)) || fail "job b moved a rank to the machine during the roll's command, and ended with $JOB_STATUS: $(tail -1 "$ERR")"
must_be_right "rank 0 "{begins,ends}
