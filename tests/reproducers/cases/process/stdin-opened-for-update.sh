# MUST MOVE: a rank opens /dev/stdin and /dev/stdout for reading and writing, as Fortran does, and closes their first descriptors. It moves with input unread.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
cat >p.py <<'G'
import os, time
from mpi4py import MPI
if MPI.COMM_WORLD.rank == 0:
    source, sink = os.open("/dev/stdin", os.O_RDWR), os.open("/dev/stdout", os.O_RDWR)
    os.close(0); os.close(1)
    os.write(sink, os.read(source, 4)); open("ready", "w").close()
    while not os.path.exists("stop"): time.sleep(.02)
    os.write(sink, os.read(source, 4))
G
printf 'one\ntwo\n' >input
LAUNCH_UNDER=(bash -c 'exec "$@" <input' -)
start -n 2 /usr/bin/python3 p.py
drain 0
finish
must_move one two
