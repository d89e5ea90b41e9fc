# n1 is replaced by n4. Once it is repaired, with its disk as it was, it takes the place of n2. Each rank keeps a restart file on its node's own disk.
# Rule (patching.md): each group's files get their names on its successor, and the job ends with 0. In a control run a fifth machine replaces n2.
# Cause: a successor's file is set aside only if it is from before the job. What this job's other group has left there, and has outdated, counts as a later write.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(5)
second = site.n5 if CONTROL else site.n1
job = Job(site, "n1,n2,n3:2", 2, "--spares", 1, "--no-spread")
for rank in 0, 1:
    job.rank(rank, f"echo rank {rank}, day 1 >restart")
site.head.must(FERRY, "drain", "n1", "n2")
site.head.must(FERRY, "replace", "n1", "n4")
site.n1.reboot()
site.head.must(FERRY, "replace", "n2", second.name)
for rank in 0, 1:
    job.rank(rank, f"echo rank {rank}, day 9 >restart")
status = job.end()
found = [machine.files().get("restart", "").strip() for machine in (site.n4, second)]
(status, found) == (0, ["rank 0, day 9", "rank 1, day 9"]) or fail(f"status {status}, and the successors have {found}")
ok()
END
