# NO DRAIN: a Python helper without MPI is blocked in a long print to a pipe, and gets a signal that it handles.
# Rule: as under mpirun, all of its text arrives.
unset PYTHONUNBUFFERED
cat >helper.py <<'END'
import signal
signal.signal(signal.SIGUSR1, lambda *_: open("handled", "w").close())
print("1.0 " * 5_000_000, end="")
END
cat >rank.py <<'END'
import os, select, signal, subprocess, sys, time
helper = subprocess.Popen([sys.executable, "helper.py"], stdout=subprocess.PIPE)
select.select([helper.stdout], [], [])
helper.send_signal(signal.SIGUSR1)
while not os.path.exists("handled"): time.sleep(0.01)
print(len(helper.stdout.read()), "bytes")
END
launch 1 -n 1 /usr/bin/python3 rank.py
must_be_right "20000000 bytes"
