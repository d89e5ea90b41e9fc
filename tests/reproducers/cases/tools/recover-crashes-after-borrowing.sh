# Each host has its own records. A job that borrows is drained, and the borrowed machine then loses power. The user runs `ferry recover`, and starts the job there.
# Rule (files-go-home.md): recover finishes the return and exits 0, and the job can start. In a control run the job has a spare, which takes the node's place.
# Cause: gather_from_all() leaves vacant places out of its reports, but still_unheard() and account_for_first_nodes() index them by node. Both commands abort, each time.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(3)
lending = ["--borrow-command", "echo n2", "--release-command", "touch /run/shared/home/released"]
job = Job(site, "n1,n3", 1, "--spares", 1) if CONTROL else Job(site, "n1", 1, *lending)
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1")
CONTROL and site.head.must(FERRY, "replace", "n1", "n2")
CONTROL or until((SHARED / "home/released").exists, 40) or fail("set-up: n1 was not released")
job.rank(0, "echo day 9 >restart; sync -f .")
for node in site.n2, site.n3:
    node.switch_off()
    node.boot()
wait(job.launcher, 60) is not None or fail("set-up: the launcher goes on")
recovered = site.head.ferry("recover")
read = site.head.ferry("run", *site.launch, "--host", "n2", "-n", 1, "--wdir", WORK, "cat", "restart")
(recovered[0], read) == (0, (0, "day 9\n")) or fail(f"recover exited {recovered[0]}, and the next job {read[0]}: {read[1]}")
ok()
END
