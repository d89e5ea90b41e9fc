# A user runs a job in a colleague's project. The colleague puts a link to the user's ~/.ssh in its place, and the return writes her file there.
# The job ends with 125 and keeps its files. Once the directory is back, `ferry recover` delivers them.
# Control: the colleague leaves the directory alone.
PYTHONPATH=$CASES python3 - <<'END'
from machines import *

build("step-files.c")
site = Site(rate=None)
for machine in site.machines.values():
    sh(f"nsenter --target={machine.pid} --mount sh -ec 'install -d -o 2001 -g 2001 /home/alice; install -d -o 2001 -m 777 /home/alice/case'")
alice = lambda script: sh(f"nsenter --target={site.n1.pid} --mount setpriv --reuid=2001 --regid=2001 --clear-groups sh -ec 'cd /home/alice; {script}'")
site.n1.run("mkdir", "-m", "700", "/home/user/.ssh")
site.start("--wdir", "/home/alice/case", "/programs/model", 1, ranks=1)
site.n1.run("sh", "-c", "echo of-alice >/home/alice/case/authorized_keys")
site.wait(site.drain(), 60) == 0 or fail(f"set-up: {site.drain_output()}")
time.sleep(1)
CONTROL or alice("mv case old; ln -s /home/user/.ssh case")
site.tell("end")
status = site.wait(site.launcher, 60)
found = site.n1.run("ls", "-A", "/home/user/.ssh")[1].split()
not found or fail(f"the job gave {status}, and ~/.ssh has {found}")
status == (0 if CONTROL else 125) or fail(f"the job gave {status}: {site.output()[-300:]}")
CONTROL or "case is a symbolic link" in site.output() or fail(f"ferry does not name the link: {site.output()[-300:]}")
CONTROL or alice("rm case; mv old case")
status, output = site.ferry("recover")
status == 0 or fail(f"ferry recover gave {status}: {output}")
steps = site.n1.run("cat", "/home/alice/case/log.0")[1].split()
len(steps) > 1 and steps == [str(50 * index) for index in range(len(steps))] or fail(f"the log has {steps}")
ok()
END
