# MUST MOVE: a rank with a soft limit of 3 s of CPU time has used 1.9 s when it moves, and goes on to 5.8 s.
# Rule: SIGXCPU comes within half a second of 3, 4 and 5 s. The kernel counts in ticks, so the next may come before 5.8 s.
start -n 2 python3 -c '
import os, signal, time
warnings = []
signal.signal(signal.SIGXCPU, lambda *_: warnings.append(round(time.process_time())))
import resource
resource.setrlimit(resource.RLIMIT_CPU, (3, 100))
while time.process_time() < 1.9: pass
if os.environ["FERRY_RANK"] == "1": open("ready", "w").close()
while not os.path.exists("stop"): time.sleep(0.05)
while time.process_time() < 5.8: pass
print("warned at", *warnings[:3], "and then", warnings[3:] in ([], [6]))'
drain 1
finish
must_move "warned at 3 4 5 and then True"{,}
