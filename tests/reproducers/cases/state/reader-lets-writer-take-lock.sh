# MUST NOT HARM: a rank holds a flock for its whole life, through a descriptor that can read. Outside the job, a monitor tries
# a shared lock to see whether the job runs, and a second job tries the exclusive one. A control run has the drains, and no monitor.
# Rule: the second job never gets the lock. KEEP=1 lets it keep what it gets, which stops the first job.
build ../control/idle.c
start -n 2 sh -c 'exec flock lock$FERRY_RANK ./program'
outsider() {
  python3 -c '
import fcntl, os, sys, time
file, writes = open("lock1"), sys.argv[1] == "writer"
while not os.path.exists("enough"):
    try:
        fcntl.flock(file, (fcntl.LOCK_EX if writes else fcntl.LOCK_SH) | fcntl.LOCK_NB)
    except BlockingIOError:
        continue
    if writes:
        open("taken", "w").close()
    time.sleep(2 if writes and os.environ.get("KEEP") else 0 if writes else 0.002)
    fcntl.flock(file, fcntl.LOCK_UN)
    time.sleep(0.002)' "$1" &
  outsiders+=($!)
}
outsider writer
control || outsider reader
for _ in {1..60}; do
  CONTROL=0 drain 1 && "$FERRY" undrain "$DRAINED" >/dev/null
  [[ ! -e taken ]] && job_runs || break
done
touch enough
wait "${outsiders[@]}"
finish
[[ ! -e taken ]] || fail "an outsider got the exclusive lock within $(grep -c 'moved from' "$DRAINS") moves; the job ended with $JOB_STATUS"
must_not_harm "rank "{0,1}" "{begins,ends}
