# The user runs `chmod -R g+rwX` on a directory of the spare that holds a moved job's store. The job ends with 125, and `ferry recover` fails.
# MUST MOVE. The group is the user's private one, so nobody else can change anything. Promise: the files go home at the job's end.
# Cause: the store's mode is now 370, so the guard refuses it, and advises to put back a directory that has never left.
# Control: chmod -R g+rX.
OWNER=2000 PYTHONPATH=$CASES python3 - <<'END'
from machines import *

build("step-files.c")
site = Site(rate=None)
site.start("/programs/model", 1, ranks=1)
site.wait(site.drain(), 60) == 0 or fail(f"set-up: {site.drain_output()}")
site.n2.run("chmod", "-R", "g+rX" if CONTROL else "g+rwX", "/scratch")
site.tell("end")
status = site.wait(site.launcher, 60)
status == 0 or fail(f"the job gave {status}, and recover {site.ferry('recover')[0]}: {site.output()}")
ok()
END
