# A first node is off at a job's end, so the next job runs on the spare, and writes a restart file. All hosts lose power. The node is back, `ferry recover` runs, and the line is given again.
# Rule (later-jobs.md): once a job has begun on the heir, all later ones do. In a control run the launcher's host has synced its disk in time.
# Cause: append_allocation_note() does not sync `drained-nodes`, so the ranks start before the record of their place is on the disk.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2)
job = Job(site, "n1,n2", 1, "--spares", 1)
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1")
site.n1.switch_off()
job.rank(0, "echo day 9 >restart")
job.end() == 0 or fail(f"set-up: {job.output()}")
site.head.must("sync", "-f", "/home")
Job(site, "n1,n2", 1, "--spares", 1).rank(0, "grep 9 restart; echo day 18 >restart; sync -f .")
CONTROL and site.head.must("sync", "-f", "/home")
for machine in site.head, site.n2:
    machine.switch_off()
for machine in site.machines.values():
    machine.boot()
site.head.must(FERRY, "recover")
status, said = site.head.ferry("run", *site.launch, "--host", "n1,n2", "--spares", 1, "-n", 1, "--wdir", WORK, "cat", "restart")
status == 125 or "day 18" in said or fail(f"the third job exited {status}, and read {said} and not day 18")
ok()
END
