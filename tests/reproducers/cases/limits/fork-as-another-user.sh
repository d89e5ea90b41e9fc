# NO DRAIN: root's rank becomes another user, as under runuser, when it has used up its range of pids. It then starts 20 children.
# Rule: the job does what it does under mpirun, where no child waits for seconds.
cat >program.py <<'END'
import os
if "FERRY_SCRATCH" in os.environ:
    first, count, pid_max = map(int, os.readlink("/var/local/ferry-guest/pids").split()[:3])
    with open("/proc/sys/kernel/ns_last_pid", "w") as counter:
        last = first + count - 1
        counter.write(str(last if last < pid_max else last - pid_max + 300))
os.setuid(65534)
for child in range(20):
    os.waitpid(os.fork() or os._exit(0), 0)
print("done")
END
launch 1 -n 4 /usr/bin/python3 program.py
must_be_right done done done done
