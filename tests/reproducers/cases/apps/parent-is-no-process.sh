# NO DRAIN. A script and a program test whether their launcher lives, with ps, psutil and a pidfd.
# As under mpirun, they must find it.
/usr/bin/python3 -c 'import psutil' || skip "needs python3-psutil"
cat >watch.py <<'END'
import os, psutil
print("psutil", psutil.pid_exists(os.getppid()), end=", ")
try: os.pidfd_open(os.getppid()); print("pidfd True")
except OSError as error: print("pidfd", error)
END
launch 1 -n 1 bash -c 'ps -p $PPID >/dev/null && echo -n "ps True, " || echo -n "ps False, "; exec /usr/bin/python3 watch.py'
must_be_right "ps True, psutil True, pidfd True"
