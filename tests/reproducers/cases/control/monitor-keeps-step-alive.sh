# NO DRAIN: under srun, a wrapper starts a monitor in the background and never stops it. Slurm tracks the task's processes.
# Rule: the step ends with its tasks, and the script goes on to save the result, as under srun, which a control run uses.
. "$CASES/control.inc"
PROCTRACK=pgid
start_slurm 2
printf '#!/bin/sh\nwhile sleep 1; do date; done >monitor.$SLURM_PROCID &\necho 42 >result\n' >wrapper
chmod +x wrapper
launcher="ferry srun"
! control || launcher=srun
printf '#!/bin/sh\n%s -n 2 ./wrapper && cp result saved\n' "$launcher" >script
sbatch --quiet --nodes=2 --output="$ERR" script
await 30 test -e result || fail "set-up: the job did not start: $(complaint)"
await 30 test -e saved || fail "30 s after its tasks have ended, the step still runs"
ok
