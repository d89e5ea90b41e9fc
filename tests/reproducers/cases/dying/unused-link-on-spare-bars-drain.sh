# The user has an empty directory in /data, which the job never uses. On the spare it is root's link to another disk, and the drain is refused.
# MUST MOVE. Promise: no disk on which the job has no files holds up its move, and links are followed where only root can change the path.
# Cause: /data is root:root with the mode 775, which the guard takes for open to others. The choice of a site and the dry run follow
# the link, and only the making of the store refuses it. Control: /data has the mode 755.
PYTHONPATH=$CASES python3 - <<'END'
from machines import *

build("step-files.c")
site = Site(rate=None)
as_root = lambda machine, script: sh(f"nsenter --target={machine.pid} --mount sh -ec '{script}'")
for machine in site.machines.values():
    as_root(machine, f"install -d -m {755 if CONTROL else 775} /data; install -d -o {OWNER} /data/me")
as_root(site.n2, "mkdir /disk2; mv /data/me /disk2; ln -s /disk2/me /data/me")
site.start("/programs/model", 1, ranks=1)
dry_run = site.ferry("drain", "n1", "--dry-run")[0]
site.wait(site.drain(), 60) == 0 or fail(f"the dry run gave {dry_run}, and the drain: {site.drain_output()}")
site.tell("end")
site.wait(site.launcher, 60) == 0 or fail(f"the job failed: {site.output()[-300:]}")
ok()
END
