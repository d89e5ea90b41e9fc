# NO DRAIN: under Hydra's rules the launcher gets SIGINT twice. Then Slurm sends SIGTERM to a batch job's launcher and ranks alike.
# Rule: the ranks get the first SIGINT itself, the second stops the job, and Slurm's signal reaches them once.
. "$CASES/control.inc"
cat >model.py <<'END'
import signal, time
def note(number, frame):
    print(number, file=open("signals", "a"))
signal.signal(signal.SIGINT, note)
signal.signal(signal.SIGTERM, note)
open("ready", "w")
time.sleep(1000)
END
env --default-signal=INT "$FERRY" run --emulate hydra --local 1 -n 1 python3 model.py >"$OUT" 2>"$ERR" &
JOB=$!
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
kill -INT $JOB
await 30 test -s signals || fail "the rank got no signal"
sleep 3
job_runs && [[ $(<signals) == 2 ]] || fail "the job has ended, or the rank got the signals $(xargs <signals)"
kill -INT $JOB
wait $JOB
status=$?
((status == 130)) || fail "the status is $status: $(complaint)"

rm ready signals
start_slurm 1
printf '#!/bin/bash\ntrap : TERM\nferry run --assume-no-kill --emulate hydra -n 1 python3 model.py\n' >script
sbatch --quiet --nodes=1 --output="$ERR" script
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
scancel 1
await 30 test -s signals || fail "the rank got no signal from Slurm"
sleep 3
[[ $(<signals) == 15 ]] || fail "the rank got the signals $(xargs <signals)"
ok
