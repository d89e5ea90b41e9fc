# MUST NOT HARM: a rank holds a flock for its whole life, through a descriptor that can read. Outside the job, a monitor tries
# a shared lock to see whether the job runs, and a second job tries the exclusive one.
# Rule: the second job never gets the lock. The drain is refused by name while they have the file open, and succeeds afterwards.
build ../control/idle.c
start -n 2 sh -c 'exec flock lock$FERRY_RANK ./program'
outsider() {
  python3 -c '
import fcntl, os, sys, time
file, writes = open("lock1"), sys.argv[1] == "writer"
open(sys.argv[1], "w").close()
while not os.path.exists("enough"):
    try:
        fcntl.flock(file, (fcntl.LOCK_EX if writes else fcntl.LOCK_SH) | fcntl.LOCK_NB)
    except BlockingIOError:
        continue
    if writes:
        open("taken", "w").close()
    time.sleep(0 if writes else 0.002)
    fcntl.flock(file, fcntl.LOCK_UN)
    time.sleep(0.002)' "$1" &
  outsiders+=($!)
}
outsider writer
outsider reader
await 20 test -e writer -a -e reader || fail "set-up: the outsiders did not start"
drain 1 --timeout 10
control || grep -q 'lock1, which process .* outside the job has open.*--accept lock-gap' "$DRAINS" ||
  fail "no refusal names the outsider: $(head -1 "$DRAINS")"
touch enough
wait "${outsiders[@]}"
DRAIN_STATUS=0
drain 1
finish
[[ ! -e taken ]] || fail "an outsider got the exclusive lock"
must_move "rank "{0,1}" "{begins,ends}
