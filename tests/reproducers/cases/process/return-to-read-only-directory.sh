# MUST MOVE: an ordinary user's rank writes a file into a local directory, makes that read-only, and is drained away and back. MODE=755 leaves out the trigger.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
# Two nodes with their own ./disk, whose agents and commands run as nobody.
mkdir disk; (umask 077; od -An -N32 -tx1 /dev/urandom | tr -d ' \n' >"$SCRATCH/key")
printf '#!/bin/sh\nexec setpriv --reuid nobody --regid nogroup --clear-groups %s "$@"\n' "$FERRY" >ferry; chmod 755 ferry "$SCRATCH"
chown -R nobody "$SCRATCH"; export FERRY=$PWD/ferry HOME=$SCRATCH
for i in 0 1; do
  unshare --mount bash -ec 'mount -t tmpfs -o uid=65534,gid=65534,mode=755 disk disk; exec "$@"' - "$FERRY" agent --listen "127.0.0.1$i:7600" --key "$SCRATCH/key" &
  await 10 listens "127.0.0.1$i:7600" || fail "set-up: agent $i did not start"
done
NODES=(--launcher none --key "$SCRATCH/key" --spares 1 --host 127.0.0.10:4,127.0.0.11:4)
cat >p.py <<'G'
import os, sys, time
from mpi4py import MPI
w = MPI.COMM_WORLD
os.makedirs("disk/out", exist_ok=True)
with open(f"disk/out/{w.rank}", "wb") as f: f.write(os.urandom(w.rank << 23))
w.Barrier(); os.chmod("disk/out", int(sys.argv[1], 8)); w.Barrier(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.02)
if w.rank == 0: print(f"{os.stat('disk/out').st_mode & 0o777:o}", len(os.listdir("disk/out")))
G
start -n 1 /usr/bin/python3 p.py ${MODE:-555}
drain 0; "$FERRY" undrain 127.0.0.10 >>"$DRAINS" 2>&1; drain 0; "$FERRY" undrain 127.0.0.11 >>"$DRAINS" 2>&1; drain 0
finish
must_move "${MODE:-555} 1"
