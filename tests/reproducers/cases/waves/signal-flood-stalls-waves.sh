# Another process queues real-time signals faster than the gate passes them on, and the freeze never ends.
# MUST MOVE. Cause: the kernel walks the whole queue for each signal that the capture reads, and more keep coming.
# Control: the same drain with one commit.
# CPUS: 4
PYTHONPATH=$CASES python3 - <<'END'
from site_of_machines import *

SENDER = """
import ctypes, signal, sys, time
libc, sent = ctypes.CDLL(None), dict.fromkeys(map(int, sys.argv[1:]), 0)
while True:
    for pid in sent:
        for _ in range(3):
            sent[pid] += libc.sigqueue(pid, signal.SIGRTMIN + 2, ctypes.c_long(sent[pid] + 1)) == 0
    time.sleep(0.0002)
"""
build("numbered.c")
site = Site(rate="1gbit")
site.start("--no-spread", "--bind-to", "none", "/programs/model", mebibytes(64))
site.n1.spawn("python3", "-c", SENDER, *(rank["pid"] for rank in site.status()["ranks"]), log="sender")
site.wait(site.drain(*method()), 45) == 0 or fail(f"the drain has not ended: {site.drain_output()}")
site.tell("end")
site.wait(site.launcher, 30) == 0 or fail(f"the job ended with {site.launcher.poll()}: {site.output()[-250:]}")
counts = [tuple(map(int, found)) for found in re.findall(r"(\d+) late, (\d+) taken, up to (\d+)", site.output())]
len(counts) == 4 and all(taken for _, taken, _ in counts) or fail(f"set-up: {site.output()}")
all(late == 0 and taken == highest for late, taken, highest in counts) or fail(f"exit 0, but {site.output()}")
ok()
END
