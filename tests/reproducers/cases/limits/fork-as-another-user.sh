# NO DRAIN: root's rank becomes another user, as under runuser, when it has used up its range of pids. It then starts 20 children.
# Rule: the job does what it does under mpirun, where no child waits for seconds.
cat >program.py <<'END'
import os
with open("/proc/sys/kernel/ns_last_pid", "w") as counter:
    counter.write(str(os.getpid()))  # the pids of the job's first processes are in no range
os.setuid(65534)
for child in range(20):
    os.waitpid(os.fork() or os._exit(0), 0)
print("done")
END
launch 1 -n 4 /usr/bin/python3 program.py
must_be_right done done done done
