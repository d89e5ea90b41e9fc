# NO DRAIN: `scontrol suspend` at a site with proctrack/pgid.
# Rule: the ranks stand still until `scontrol resume`, as under srun, which a control run uses.
. "$CASES/control.inc"
PROCTRACK=pgid
start_slurm 2
launcher="ferry run --bind-to none"
control && launcher="srun --mpi=none"
salloc --quiet --nodes=2 $launcher -n 1 /usr/bin/python3 -c 'import os, time
open("ready", "w").close()
while not os.path.exists("stop"): time.sleep(0.05)' suspended-rank >"$OUT" 2>"$ERR" &
JOB=$!
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
scontrol suspend 1 || fail "set-up: Slurm does not suspend"
await 20 pgrep -r T -f '^/usr/bin/python3 .*suspended-rank' || fail "the rank runs on in a suspended job"
scontrol resume 1
finish
must_be_right ""
