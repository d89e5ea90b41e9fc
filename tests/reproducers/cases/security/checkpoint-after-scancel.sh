# NO DRAIN: Slurm ends a batch job, as at its time limit: SIGTERM, and SIGKILL 30 s later. The program handles the first.
# Rule: it has the time to write its checkpoint, as under srun, which a control run uses.
. "$CASES/others.bash"
build warning-signal-from-slurm.c
start_slurm
launcher="$FERRY srun"
control && launcher=srun
sbatch -Q -N1 --output="$OUT" --error="$ERR" --wrap "$launcher -n 1 sh -c 'exec ./program >checkpoint'"
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
scancel 1
is_gone() { [[ -z $(squeue -h) ]]; }
await 60 is_gone || fail "the job does not end"
[[ -s checkpoint ]] || fail "the program was killed in its checkpoint: $(tail -1 "$ERR")"
ok
