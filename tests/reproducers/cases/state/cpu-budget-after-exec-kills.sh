# MUST MOVE: a rank uses 4 s of CPU time and moves. It then executes a program that sets its soft limit 2 s above what it has used, and computes for 1 s.
# Rule: no SIGXCPU comes.
cat >second.py <<'END'
import math, resource, time
used = time.process_time()
resource.setrlimit(resource.RLIMIT_CPU, (math.ceil(used) + 2, resource.RLIM_INFINITY))
while time.process_time() < used + 1: pass
print("done")
END
start -n 1 /usr/bin/python3 -c '
import os, sys, time
while time.process_time() < 4: pass
open("ready", "w").close()
while not os.path.exists("stop"): time.sleep(0.05)
os.execl(sys.executable, sys.executable, "second.py")'
drain 0 --method "${METHOD:-auto}"
finish
must_move done
