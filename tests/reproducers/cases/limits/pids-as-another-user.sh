# NO DRAIN: root's rank becomes another user in a session of its own, as under su, when its pid counter is about to reach another rank's range.
# Rule: the job does what it does under mpirun, where the children of two ranks have different pids.
cat >program.py <<'END'
import os, time
from pathlib import Path
counter, first = Path("/proc/sys/kernel/ns_last_pid"), Path("first")
if os.environ.get("PMI_RANK", os.environ.get("OMPI_COMM_WORLD_RANK")) == "0":
    Path("new").write_text(counter.read_text())
    os.rename("new", first)
elif (child := os.fork()) != 0:
    os._exit(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
else:
    while not first.exists():
        time.sleep(0.01)
    if "FERRY_SCRATCH" in os.environ:
        start, count, pid_max = map(int, os.readlink("/var/local/ferry-guest/pids").split()[:3])
        last = start + count - 1
        counter.write_text(str(last if last < pid_max else last - pid_max + 300))
    os.setsid()
    os.setuid(65534)
for _ in range(20):
    os.write(1, b"%d\n" % os.waitpid(os.fork() or os._exit(0), 0)[0])
END
launch 1 -n 2 /usr/bin/python3 program.py
((JOB_STATUS == 0 && $(wc -l <"$OUT") == 40)) || fail "set-up: the job ended with $JOB_STATUS: $(complaint)"
twice=$(sort "$OUT" | uniq -d | wc -l)
((twice == 0)) || fail "$twice pids were given to children of both ranks"
ok
