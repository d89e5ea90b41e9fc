# Rank 1 writes a file on its node's disk, and keeps it open unless CLOSED is set. `start_stranger [COMMAND...]`
# starts, through that command, a process whose mappings nobody can read until `end_stranger`. The ranks run the Python in HOLDS first.
need bindfs
[[ -c /dev/fuse ]] || skip "needs /dev/fuse"
build stuck-stranger.c
mv program stranger
. "$CASES/own_disks.bash"
start -n 2 -x CLOSED="${CLOSED:-}" sh -c 'exec 3>disk/result.$OMPI_COMM_WORLD_RANK; echo result >&3; [ -z "$CLOSED" ] || exec 3>&-; exec /usr/bin/python3 -c "
import os, time
from mpi4py import MPI
'"${HOLDS:-}"'
MPI.COMM_WORLD.Barrier()
open(\"ready\", \"w\")
while not os.path.exists(\"stop\"): time.sleep(0.05)
print(open(f\"disk/result.{MPI.COMM_WORLD.rank}\").read(), end=\"\")"'

is_stuck() { ! timeout -s KILL 0.5 cat "/proc/$STRANGER/maps" >/dev/null; }
server_is_stopped() { ! grep -h '^State' "/proc/$SERVER"/task/*/status | grep -qv stopped; }
start_stranger() {
  mkdir "$SCRATCH"/{server,served}
  echo data >"$SCRATCH/server/file"
  "$@" unshare --mount env -C "$PWD" sh -c 'bindfs -f "$0/server" "$0/served" & echo $! >server.pid
    until mountpoint -q "$0/served"; do sleep 0.05; done
    exec ./stranger "$0/served/file"' "$SCRATCH" &
  await 20 test -s mapped || fail "set-up: the stranger did not start"
  STRANGER=$(<mapped) SERVER=$(<server.pid)
  kill -STOP $SERVER
  await 20 server_is_stopped
  touch hung
  await 10 is_stuck || { end_stranger; skip "this kernel shows the mappings of a stuck process"; }
}
end_stranger() { kill -CONT $SERVER; }
