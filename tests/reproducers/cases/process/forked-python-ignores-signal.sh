# NO DRAIN: a rank's child from multiprocessing/fork writes much to a pipe on its stdout. Its parent stops reading, signals it, and waits for its handler to end it. INIT=0 forks before MPI_Init.
cat >p.py <<'G'
import os, signal, sys, time
if sys.argv[1] == "1": from mpi4py import MPI
r, w = os.pipe()
child = os.fork()
if child == 0:
    os.dup2(w, 1); signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
    print("x" * 1000000); time.sleep(100)
os.read(r, 10); time.sleep(.5); os.kill(child, signal.SIGTERM)
time.sleep(3)
print("ended" if os.waitpid(child, os.WNOHANG)[0] else "still there"); 
try: os.kill(child, 9)
except OSError: pass
G
launch 1 -n 1 /usr/bin/python3 p.py ${INIT:-1}
must_be_right ended
