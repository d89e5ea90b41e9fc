# Root runs a job in a user's directory. On the spare the user replaces the job's store by her own, whose tree is a link, and the return brings her what is behind that.
# Nothing from a directory that is closed to her reaches the first node, and the job ends with 125.
# Control: the user leaves the store alone.
OWNER=0 PYTHONPATH=$CASES python3 - <<'END'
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
site.tell("end")
status = site.wait(site.launcher, 60)
found = alice(site.n1, "grep -rl of-root . 2>/dev/null || true")[1].split()
not found or fail(f"the job gave {status}, and the user can read root's file as {found}")
status == (0 if CONTROL else 125) or fail(f"the job gave {status}: {site.output()[-300:]}")
ok()
END
