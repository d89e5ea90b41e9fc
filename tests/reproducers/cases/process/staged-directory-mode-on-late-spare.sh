# MUST NOT HARM: the spare is staged after the job's start. There the rank makes a staged directory private, and moves on.
# Rule: it finds that mode after the second move, or that exits 1.
stage() { (($1 == 1)) || mkdir -m 755 out; }
. "$CASES/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10,127.0.0.11,127.0.0.12 --spares 2)
cat >p.py <<'G'
import os, time
from mpi4py import MPI
os.listdir("disk/out"); open("ready", "w").close()
def wait(name):
    while not os.path.exists(name): time.sleep(.02)
wait("go"); os.chmod("disk/out", 0o700); open("did", "w").close(); wait("stop")
print(f"{os.stat('disk/out').st_mode & 0o777:o}")
G
start -n 1 /usr/bin/python3 p.py
sleep .1; on_node 1 mkdir -m 755 out
move 0 1; touch go; await 20 test -e did
move 0 2
finish
must_not_harm 700
