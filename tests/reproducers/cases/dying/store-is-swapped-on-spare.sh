# Root runs a job in a user's directory. On the spare the user replaces the job's store by her own, whose tree is a link, and the return brings her what is behind that.
# Nothing from a directory that is closed to her reaches the first node. The agent holds the real store open, so the job's log comes home whole, and her directory stays.
# Control: the user leaves the store alone.
OWNER=0 PYTHONPATH=$CASES python3 - <<'END'
import time
from machines import *

build("step-files.c")
site = Site(rate=None)
for machine in site.machines.values():
    machine.run("sh", "-ec", "install -d -o 2001 -g 2001 /home/alice /home/alice/case")
site.n2.run("sh", "-ec", "mkdir -pm 700 /var/lib/closed; mkdir /var/lib/closed/inner; echo of-root >/var/lib/closed/inner/settings")
alice = lambda node, script: node.run("setpriv", "--reuid=2001", "--regid=2001", "--clear-groups", "sh", "-ec", f"cd /home/alice/case; {script}")
site.start("--wdir", "/home/alice/case", "/programs/model", 1, ranks=1)
site.wait(site.drain(), 60) == 0 or fail(f"set-up: {site.drain_output()}")
swap = """store=$(echo .ferry-store-*); mkdir own; cd own; touch canary record origin baseline arrived ledger lock
    ln -s /var/lib/closed/inner tree; cd ..; mv $store old; mv own $store"""
CONTROL or alice(site.n2, swap)[0] == 0 or fail("set-up: no link")
store = ".ferry-store-*" if CONTROL else "old"
count_steps = lambda: len(site.n2.run("sh", "-c", f"cat /home/alice/case/{store}/tree/log.0")[1].split())
count_before = count_steps()
while count_steps() <= count_before:
    time.sleep(0.1)
site.tell("end")
status = site.wait(site.launcher, 60)
found = alice(site.n1, "grep -rl of-root . 2>/dev/null || true")[1].split()
not found or fail(f"the job gave {status}, and the user can read root's file as {found}")
# The watch for stray output may see the renamed store, and then names its file.
is_named = not CONTROL and status == 125 and "old/tree/log.0" in site.output()
status == 0 or is_named or fail(f"the job gave {status}: {site.output()[-300:]}")
steps = [int(step) for step in site.n1.run("cat", "/home/alice/case/log.0")[1].split()]
steps == list(range(0, 50 * len(steps), 50)) and len(steps) > count_before or fail(f"the log at home has the steps {steps}")
CONTROL or alice(site.n2, "test -L .ferry-store-*/tree")[0] == 0 or fail("root has removed the user's directory")
ok()
END
