# NO DRAIN: the site's KillWait is 300 s. A job has had SIGTERM as a mere warning, and goes on. The user then stops it.
# Rule (stop(1)): the ranks get SIGKILL soon, and the command exits 0. In a control run there is no warning.
. "$CASES/control.inc"
SLURM_SETTINGS=KillWait=300
start_slurm 1
printf '#!/bin/bash\nferry run --assume-no-kill -n 1 sh -c "trap : TERM; touch ready; while :; do sleep 1; done"\n' >script
sbatch --quiet --nodes=1 --output="$ERR" script
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
control || scancel --signal=TERM 1
sleep 13
"$FERRY" status >/dev/null || fail "set-up: the warning has ended the job"
"$FERRY" stop 2>"$DRAINS" || fail "ferry stop exits with $?: $(tail -1 "$DRAINS")"
ok
