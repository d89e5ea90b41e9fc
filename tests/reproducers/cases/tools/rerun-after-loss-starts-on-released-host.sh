# n1 is drained and goes back to its pool, and n2 is borrowed. n2 then loses power. The script runs `ferry recover`, and gives the same line again.
# Rule (borrowing.md): the run starts only on the machine that has the newest files of its place. In a control run the job ends before the loss of power.
# Cause: Foreground::follow() calls note_released_hosts() only if it hears of the job's end, so not if it is killed or loses all nodes. The launch then sets the released host's restart file aside, and starts there.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2, shared_home=True)
lending = ["--borrow-command", "echo n2", "--release-command", "touch /run/shared/home/released"]
job = Job(site, "n1", 1, *lending)
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1")
until((SHARED / "home/released").exists, 40) or fail("set-up: n1 was not released")
job.rank(0, "echo day 9 >restart; sync -f .")
CONTROL and job.end()
site.n2.switch_off()
site.n2.boot()
wait(job.launcher, 60) is not None or fail("set-up: the launcher goes on")
site.head.must(FERRY, "recover")
status, said = site.head.ferry("run", "--job", "ocean", *site.launch, "--host", "n1", "-n", 1, "--wdir", WORK, *lending,
                               "sh", "-c", "cat restart 2>/dev/null || echo day 0; hostname")
status == 125 or "day 9" in said or fail(f"the rerun exited {status}: {said}")
ok()
END
