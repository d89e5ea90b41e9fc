# Under sbatch, a drained node reboots and stays in the allocation. The user follows the job with `ferry attach`.
# Rule: when the job has ended, the batch script goes on. A control run has no reboot.
. "$CASES/control.inc"
build idle.c
SLURM_SETTINGS=ReturnToService=2 start_slurm 3
printf '#!/bin/sh\nferry run --assume-no-kill --bind-to none --spares 1 -n 2 ./program\ntouch script-went-on\n' >script
sbatch --quiet --no-kill --nodes=3 --no-requeue --output="$OUT" --error="$ERR" script
await 60 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
ferry drain n1 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
control || reboot_node 1
ferry attach >"$SCRATCH/attach.log" 2>&1 </dev/null &
attach=$!
await 30 grep -q "stays until the job is over" "$ERR" || fail "set-up: $(complaint)"
touch stop
wait $attach || fail "the job was killed"
await 50 test -e script-went-on || fail "the job has ended with 0, and its \`ferry run\` has not exited"
ok
