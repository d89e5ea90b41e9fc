# A script runs two models side by side on n1, each in its own directory. n1 is drained and released, and each job borrows a machine. The script runs both again.
# Rule (borrowing.md): a later run starts only on the machine that has the newest files of its place. In a control run both borrow the same machine.
# Cause: follow_released_hosts() follows the first job's line for n1. That successor has the other model's files too, as they were at the drain.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(3)
lent = {"ocean": "n2", "ice": "n2" if CONTROL else "n3"}
lending = ["--borrow-command", "cat /run/shared/for-$FERRY_JOB", "--release-command", "touch /run/shared/home/$FERRY_JOB"]
site.n1.must("mkdir", *[f"{WORK}/{name}" for name in lent])
for name, machine in lent.items():
    (SHARED / f"for-{name}").write_text(machine)
    Job(site, "n1", 1, *lending, name=name, work=f"{WORK}/{name}").rank(0, "echo day 1 >restart")
site.n1.must(FERRY, "drain", "--here")
until(lambda: all((SHARED / "home" / name).exists() for name in lent), 60) or fail("set-up: n1 was not released")
for job in site.jobs:
    job.rank(0, "echo day 9 >restart")
    job.end() == 0 or fail(f"set-up: {job.output()}")
for name in lent:
    status, said = site.head.ferry("run", "--job", name, *site.launch, "--host", "n1", "-n", 1, "--wdir", f"{WORK}/{name}",
                                   *lending, "cat", "restart")
    status != 0 or "day 9" in said or fail(f"the next run of {name} exited 0 with {said.splitlines()[-1]}, not day 9: {said}")
ok()
END
