# The script has `#SBATCH --no-kill`, and sbatch's command line turns that off. A drained node goes down.
# Rule: if the drain exits with 0, the job outlasts the node. A control run leaves the option on.
. "$CASES/control.inc"
build idle.c
start_slurm 3
printf '#!/bin/sh\n#SBATCH --nodes=3 --no-kill\nferry run --bind-to none --spares 1 -n 2 ./program\n' >script
option=(--no-kill=off)
control && option=()
sbatch --quiet --wait --no-requeue --output="$OUT" --error="$ERR" "${option[@]}" script &
JOB=$!
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
if ferry drain n1 >>"$DRAINS" 2>&1; then
  power_off 1
  set_state n1 DOWN
fi
[[ $(squeue -h -j 1 -o %T) == RUNNING ]] || fail "\"$(tail -1 "$DRAINS")\", but Slurm then ended the job"
finish
must_be_right "${BOTH[@]}"
