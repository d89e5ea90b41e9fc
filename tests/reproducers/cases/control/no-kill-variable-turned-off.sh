# SBATCH_NO_KILL is set, sbatch's command line turns that off, and the site has no accounting. A drained node goes down.
# Rule: if the drain exits with 0, the job outlasts the node. A control run leaves the option on.
. "$CASES/control.inc"
build idle.c
start_slurm 3
option=(--no-kill=off)
control && option=()
SBATCH_NO_KILL=set sbatch --quiet --wait --no-requeue --output="$OUT" --error="$ERR" "${option[@]}" --nodes=3 \
  --wrap 'ferry run --bind-to none --spares 1 -n 2 ./program' &
JOB=$!
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
if ferry drain n1 >>"$DRAINS" 2>&1; then
  power_off 1
  set_state n1 DOWN
fi
[[ $(squeue -h -j 1 -o %T) == RUNNING ]] || fail "\"$(tail -1 "$DRAINS")\", but Slurm then ended the job"
finish
must_be_right "${BOTH[@]}"
