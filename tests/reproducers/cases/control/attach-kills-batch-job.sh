# A job runs under sbatch, as in examples/slurm/ocean.sbatch. Its user runs `ferry attach` on the login node.
# Rule: the job goes on and ends with 0, and then the batch job ends. A control run does not attach.
. "$CASES/control.inc"
build idle.c
start_slurm 3
printf '#!/bin/sh\n#SBATCH --nodes=3 --no-kill\nexec ferry run --bind-to none --spares 1 -n 2 ./program\n' >script
sbatch --quiet --no-requeue --output="$OUT" --error="$ERR" script
batch_is_over() { [[ -z $(squeue -h) ]]; }
await 60 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
if ! control; then
  ferry attach >attach.log 2>&1 </dev/null &
  attach=$!
  await 30 eval 'grep -q "stays until the job is over" "$ERR" || batch_is_over' || fail "set-up: $(complaint)"
  batch_is_over && fail "the allocation has ended: $(tail -1 "$ERR")"
fi
touch stop
control || wait $attach || fail "the job was killed: $(tail -1 attach.log)"
await 60 batch_is_over || fail "the batch job outlasts the job"
[[ $(cat "$OUT" attach.log | grep -c 'rank . ends') == 2 ]] || fail "output is missing"
ok
