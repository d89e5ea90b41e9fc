# NO DRAIN: the time of `srun -t` is over, and the model needs 6 s after its SIGTERM to save its state.
# Rule: it has Slurm's KillWait for that. Slurm itself counts whole minutes, so a control run takes up to 100 s.
. "$CASES/rules.bash"
start_slurm 1
srun_line -N1 -t 0:02 -n 1 bash -c 'trap "sleep 6; echo saved; exit" TERM; while :; do sleep 0.1; done'
grep -qx saved "$OUT" || fail "the checkpoint was cut short, with status $JOB_STATUS: $(complaint)"
ok
