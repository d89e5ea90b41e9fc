# NO DRAIN: a Python rank interrupts a Python helper that is blocked in a long print to a pipe, and waits for it.
# Rule: as under mpirun, the helper's handler runs, although its pipe is full.
unset PYTHONUNBUFFERED
cat >helper.py <<'END'
import os, signal
signal.signal(signal.SIGINT, lambda *_: os._exit(0))
print("1.0 " * 5_000_000)
END
cat >rank.py <<'END'
import select, signal, subprocess, sys
helper = subprocess.Popen([sys.executable, "helper.py"], stdout=subprocess.PIPE)
select.select([helper.stdout], [], [])
helper.send_signal(signal.SIGINT)
try: print("helper ended with", helper.wait(30))
except subprocess.TimeoutExpired: helper.kill(); print("helper hangs")
END
launch 1 -n 1 /usr/bin/python3 rank.py
must_be_right "helper ended with 0"
