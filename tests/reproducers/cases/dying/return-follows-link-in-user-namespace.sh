# The agents run in a user namespace, as in a rootless container. A colleague puts a link in the place of the job's directory, and the return follows it.
# Promise: from the first name that another user can replace, no link is followed.
# Cause: the guard trusts the owner of /. In the namespace that is the overflow id, which all other users have too.
# Control: the agents have no user namespace.
OWNER=2000 PYTHONPATH=$CASES python3 - <<'END'
from machines import *

CONTROL or UNDER.extend(["unshare", "--map-current-user"])
build("step-files.c")
site = Site(rate=None)
for machine in site.machines.values():
    sh(f"nsenter --target={machine.pid} --mount sh -ec 'install -d -o 2001 -g 2001 /home/alice; install -d -o {OWNER} -m 700 /home/alice/case'")
site.n1.run("mkdir", "-m", "700", "/home/user/.ssh")
site.start("--wdir", "/home/alice/case", "-x", "PERIOD=1", "/programs/model", 1, ranks=1)
site.wait(site.drain(), 60) == 0 or fail(f"set-up: {site.drain_output()}")
sh(f"nsenter --target={site.n1.pid} --mount setpriv --reuid=2001 --regid=2001 --clear-groups sh -ec 'cd /home/alice; mv case old; ln -s /home/user/.ssh case'")
site.tell("end")
status = site.wait(site.launcher, 60)
found = site.n1.run("ls", "-A", "/home/user/.ssh")[1].split()
not found or fail(f"the job gave {status}, and ~/.ssh has {found}")
status == 125 or fail(f"the job gave {status}: {site.output()[-300:]}")
ok()
END
