# Jobs a and c each roll a machine that is a spare of job b too. Job c's turn ends while job a's command runs. That command reboots the machine twice.
# Rule (patching.md): the machine takes no rank while a roll's command runs. A control run has only job a's roll.
. "$CASES/operator.bash"
build ../control/idle.c
make_ssh_hosts 4
for job in a:0 c:3; do
  NODES=(--ssh "$SSH" --host 10.9.0.1${job#*:},10.9.0.12 --spares 1 "${SHARED_DISK[@]}")
  OUT=$SCRATCH/$job.log ERR=$SCRATCH/$job-err.log start --job ${job%:*} -n 1 ./program
  rm ready
done
NODES=(--ssh "$SSH" --host 10.9.0.11,10.9.0.12 --spares 1 "${SHARED_DISK[@]}")
start --job b -n 1 --health-period 1 --health-command '! test -e sick-$FERRY_NODE' ./program
order roll --job a 10.9.0.12 --reboot --exec 'touch patching; sleep 100' &
await 40 test -e patching || fail "set-up: $(last_words)"
control || timeout 20 "$FERRY" roll --no-reboot --job c 10.9.0.12 --grace 0 --exec true >>"$DRAINS" 2>&1
reboot 2
touch sick-10.9.0.11
await 40 has_ranks 10.9.0.12 --job b
reboot 2
finish
((JOB_STATUS == 0)) || fail "job b moved a rank to the machine during job a's command, and ended with $JOB_STATUS: $(tail -1 "$ERR")"
must_be_right "rank 0 "{begins,ends}
