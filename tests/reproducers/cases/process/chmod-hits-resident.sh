# MUST NOT HARM: rank 0 makes its node's staged directory read-only. Its node is drained onto that of rank 1, which later writes into its own.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
# Three nodes with their own ./disk, whose agents and commands run as nobody.
mkdir disk; (umask 077; od -An -N32 -tx1 /dev/urandom | tr -d ' \n' >"$SCRATCH/key")
printf '#!/bin/sh\nexec setpriv --reuid nobody --regid nogroup --clear-groups %s "$@"\n' "$FERRY" >ferry; chmod 755 ferry "$SCRATCH"
chown -R nobody "$SCRATCH"; export FERRY=$PWD/ferry HOME=$SCRATCH
for i in 0 1 2; do
  unshare --mount bash -ec 'mount -t tmpfs -o uid=65534,gid=65534,mode=755 disk disk; mkdir disk/out; chown nobody disk/out; exec "$@"' - "$FERRY" agent --listen "127.0.0.1$i:7600" --key "$SCRATCH/key" &
  await 10 listens "127.0.0.1$i:7600" || fail "set-up: agent $i did not start"
done
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:1,127.0.0.11:2)
cat >p.py <<'G'
import os, sys, time
from mpi4py import MPI
w = MPI.COMM_WORLD
if w.rank == 0: os.chmod("disk/out", 0o555)
elif sys.argv[1] == "1": open("disk/out/early", "w").write("x")
w.Barrier(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.02)
if w.rank == 1: open("disk/out/result", "w").write("x"); print("written")
G
start -n 2 /usr/bin/python3 p.py ${EARLY:-1}
drain 0
finish
must_not_harm written
