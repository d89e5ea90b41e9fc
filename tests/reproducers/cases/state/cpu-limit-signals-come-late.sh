# MUST MOVE: a rank with a soft limit of 3 s of CPU time has used 1.9 s when it moves, and goes on to 5.8 s.
# Rule: SIGXCPU comes at each second from 3 s on, and less than half a second late. The kernel's clock of ticks (-8) may run ahead of the exact one.
start -n 2 python3 -c '
import os, signal, time
warnings = []
signal.signal(signal.SIGXCPU, lambda *_: warnings.append((time.process_time(), time.clock_gettime(-8))))
import resource
resource.setrlimit(resource.RLIMIT_CPU, (3, 100))
while time.process_time() < 1.9: pass
if os.environ["FERRY_RANK"] == "1": open("ready", "w").close()
while not os.path.exists("stop"): time.sleep(0.05)
while time.process_time() < 5.8: pass
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGXCPU])
signal.signal(signal.SIGXCPU, signal.SIG_IGN)
in_time = [max(exact, ticks) > due - 0.1 and exact < due + 0.5 for due, (exact, ticks) in enumerate(warnings, 3)]
print("warned in time" if len(in_time) >= 3 and all(in_time) else f"warned at {warnings}")'
drain 1
finish
must_move "warned in time"{,}
