# NO DRAIN: the site has KillWait=90, and a batch job is cancelled, as at its time limit. The program takes 45 s to write its checkpoint.
# Rule: it has that time, as under srun, which a control run uses. The script waits for it.
. "$CASES/control.inc"
SLURM_SETTINGS=KillWait=90 start_slurm 1
cat >model.py <<'END'
import signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
open("ready", "w")
signal.sigwait([signal.SIGTERM])
for second in range(45):
    print(second, file=open("progress", "w"))
    time.sleep(1)
open("checkpoint", "w")
END
launcher="ferry srun"
! control || launcher=srun
printf '#!/bin/bash\ntrap : TERM\n%s -n 1 python3 model.py\n' "$launcher" >script
sbatch --quiet --nodes=1 --output="$ERR" script
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
scancel 1
is_over() { [[ -e checkpoint || -z $(squeue -h) ]]; }
await 70 is_over
[[ -e checkpoint ]] || fail "the program was killed $(<progress) s into its checkpoint"
ok
