# Another process queues numbered real-time signals to the ranks during a drain in waves, and the gate changed their order.
# MUST NOT HARM. Promise: a thread takes the signals that the gate has put off each once and in order.
# Control: the same drain with one commit.
# CPUS: 4
PYTHONPATH=$CASES python3 - <<'END'
from site_of_machines import *

SENDER = """
import contextlib, ctypes, signal, sys, time
libc, sent = ctypes.CDLL(None), dict.fromkeys(map(int, sys.argv[1:]), 0)
def has_taken_all(pid):
    with contextlib.suppress(OSError), open(f"/proc/{pid}/status") as status:
        return "ShdPnd:\\t0000000000000000" in status.read()
while True:
    for pid in filter(has_taken_all, sent):
        for _ in range(3):
            sent[pid] += libc.sigqueue(pid, signal.SIGRTMIN + 2, ctypes.c_long(sent[pid] + 1)) == 0
    time.sleep(0.01)
"""
build("numbered.c")
site = Site(rate="1gbit")
site.start("--no-spread", "--bind-to", "none", "/programs/model", mebibytes(64))
site.n1.spawn("python3", "-c", SENDER, *(rank["pid"] for rank in site.status()["ranks"]), log="sender")
site.wait(site.drain(*method()), 90) == 0 or fail(f"set-up: {site.drain_output()}")
site.tell("end")
site.wait(site.launcher, 30) == 0 or fail(f"the job ended with {site.launcher.poll()}: {site.output()[-250:]}")
counts = [tuple(map(int, found)) for found in re.findall(r"(\d+) late, (\d+) taken, up to (\d+)", site.output())]
len(counts) == 4 and all(taken for _, taken, _ in counts) or fail(f"set-up: {site.output()}")
all(late == 0 and taken == highest for late, taken, highest in counts) or fail(f"exit 0, but {site.output()}")
ok()
END
