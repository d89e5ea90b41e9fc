# Root's job works in a directory whose ACL lets one user in, and keeps the directory's group out. The first node loses it, and the return lets that group write.
# Promise: ACLs are kept, and a node that has lost its files gets all of them back.
# Cause: a missing root is made with its old group and mode, whose group bits are the ACL's mask, and without the ACL.
# Control: the first node keeps the directory.
need setfacl
OWNER=0 PYTHONPATH=$CASES python3 - <<'END'
from machines import *

build("step-files.c")
site = Site(rate=None)
for machine in site.machines.values():
    machine.run("sh", "-ec", "install -d -g 2005 -m 700 /data; setfacl -m u:2002:rwx /data")[0] == 0 or verdict("skip", "needs ACLs on tmpfs")
may_write = lambda user, group: site.n1.run("setpriv", f"--reuid={user}", f"--regid={group}", "--clear-groups", "test", "-w", "/data")[0] == 0
site.start("--wdir", "/data", "/programs/model", 1, ranks=1)
site.wait(site.drain(), 60) == 0 or fail(f"set-up: {site.drain_output()}")
CONTROL or site.n1.run("rm", "-rf", "/data")
site.tell("end")
site.wait(site.launcher, 60) == 0 or fail(f"the job failed: {site.output()[-300:]}")
not may_write(2003, 2005) or fail("exit 0, and the group that the ACL kept out may write /data")
may_write(2002, 2002) or fail("exit 0, and the user whom the ACL let in may not write /data")
ok()
END
