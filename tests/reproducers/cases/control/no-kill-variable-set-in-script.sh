# SBATCH_NO_KILL is set only within the script, at a site with accounting. A drained node goes down.
# Rule: if the drain exits with 0, the job outlasts the node. In a control run sbatch has the variable too.
. "$CASES/control.inc"
build idle.c
start_slurm 3
mkdir bin
printf '#!/bin/sh\necho sbatch script\n' >bin/sacct
chmod +x bin/sacct
printf '#!/bin/sh\nexport SBATCH_NO_KILL=set\nferry run --bind-to none --spares 1 -n 2 ./program\n' >script
control && export SBATCH_NO_KILL=set
PATH=$PWD/bin:$PATH sbatch --quiet --wait --no-requeue --output="$OUT" --error="$ERR" --nodes=3 script &
JOB=$!
await 60 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
if ferry drain n1 >>"$DRAINS" 2>&1; then
  power_off 1
  set_state n1 DOWN
else
  grep -q 'no-kill' "$DRAINS" || fail "set-up: $(drain_complaint)"
fi
[[ $(squeue -h -j 1 -o %T) == RUNNING ]] || fail "\"$(tail -1 "$DRAINS")\", but Slurm then ended the job"
finish
must_be_right "${BOTH[@]}"
