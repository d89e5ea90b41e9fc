# Slurm suspends a batch job and resumes it. The script's node, which is not the root, hears each order a second after the others.
# Rule: the launcher runs on after `scontrol resume`, and the job ends with 0. A control run suspends nothing.
. "$CASES/control.inc"
build idle.c
start_slurm 3
sbatch --quiet --nodes=3 --output="$OUT" --error="$ERR" --wrap 'ferry run --bind-to none -n 2 --spares 1 ./program; echo $? >status'
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
ferry drain n0 --stay-on >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
launcher=$(pgrep -f '^ferry run') slurmd=$(<"$SCRATCH/slurm/n0.pid")
for round in 1 2 3; do
  for order in suspend resume; do
    kill -STOP "$slurmd"
    control || scontrol $order 1 || fail "set-up: Slurm does not $order"
    sleep 1
    kill -CONT "$slurmd"
    sleep 6
  done
  ! grep -q '^State:.T' "/proc/$launcher/status" ||
    fail "after resume $round the job is $(squeue -ho %T), but the launcher is stopped; the ranks' states are $(ps -C program -o state= | xargs)"
done
touch stop
await 30 test -s status || fail "the job has not ended"
JOB_STATUS=$(<status)
must_be_right "${BOTH[@]}"
