# The job's directory has the mode 700 on its first node and 755 on the spare. The drained node is switched off, and the job ends with 125.
# MUST MOVE, or the drain must say so. Promise: a drained node may lose power, and the files then get their names on the spare.
# Cause: below a parent that a group may write, the spare's own directory is judged as a replacement of the first node's. Only the
# return does that, and `ferry recover --gone` fails in the same way. Control: both directories have the mode 700.
PYTHONPATH=$CASES python3 - <<'END'
from machines import *

build("step-files.c")
site = Site(rate=None)
for machine in site.machines.values():
    sh(f"nsenter --target={machine.pid} --mount sh -ec 'install -d -g 2005 -m 2775 /data; install -d -o {OWNER} -g {OWNER} -m 755 /data/me'")
for machine in site.nodes if CONTROL else [site.n1]:
    machine.run("chmod", "700", "/data/me")
site.start("--wdir", "/data/me", "/programs/model", 1, ranks=1)
drained = site.wait(site.drain(), 60)
drained == 0 or (drained == 1 and not CONTROL and "/data/me" in site.drain_output()) or fail(f"set-up: {site.drain_output()}")
drained or site.n1.power_off()
site.tell("end")
status = site.wait(site.launcher, 90)
status == 0 or fail(f"the job gave {status}, and recover --gone {site.ferry('recover', '--gone', 'n1')[0]}: {site.output()}")
(site.n1 if drained else site.n2).run("test", "-s", "/data/me/log.0")[0] == 0 or fail("the log has no name")
ok()
END
