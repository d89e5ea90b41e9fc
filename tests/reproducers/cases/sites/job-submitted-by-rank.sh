# MUST MOVE: a model submits its own next job with sbatch, which passes the rank's variables on. A node of that job is drained.
# In a control run the case submits the second job.
. "$CASES/chain.bash"
start_slurm 3
printf '#!/bin/sh\n%s\n' "ferry run --bind-to none --assume-no-kill --spares 1 -n 2 $MODEL && { $NEXT; }" >script
again="sbatch --quiet --no-kill --nodes=3 --chdir=$PWD --open-mode=append --output=$ERR $PWD/script"
$again
if control; then $again; else rank 0 "$again"; fi
rank 1 true
next_run
rank 1 true
"$FERRY" drain n1 >>"$DRAINS" 2>&1 || fail "the drain exited with $?: $(drain_complaint)"
next_run
ok
