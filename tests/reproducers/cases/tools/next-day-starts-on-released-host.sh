# A job with --release-command has a spare. n1 is drained onto it, and goes back to its pool. The job succeeds. The same line is given from another session, as by cron.
# Rule (files-go-home.md): no launch starts ranks beside outdated files, or without the newer ones. In a control run the job has no spare, and borrows n2.
# Cause: n1 counts as gone and not as replaced, so clear_gone_machines() sets its restart file aside and lets the launch in. The record of released hosts holds for one session.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2)
hosts, *options = ["n1"] if CONTROL else ["n1,n2", "--spares", 1]
options += ["--borrow-command", "echo n2", "--release-command", "touch /run/shared/home/released"]
job = Job(site, hosts, 1, *options)
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1")
until((SHARED / "home/released").exists, 40) or fail("set-up: n1 was not released")
job.rank(0, "echo day 9 >restart")
job.end() == 0 or fail(f"set-up: {job.output()}")
status, said = site.head.run(
    "setsid", "--wait", "sh", "-c", '"$@"; exit', "-", FERRY, "run", "--job", "ocean", *site.launch, "--host", hosts, "-n", 1,
    "--wdir", WORK, *options, "sh", "-c", "cat restart 2>/dev/null || echo day 0")
status != 0 or "day 9" in said or fail(f"the next job exited 0: {said}")
ok()
END
