# Rank 1 is drained onto rank 0's node, and its own is switched off. Only rank 1 rewrites its restart file. The job dies in a loss of power. `ferry recover` runs before rank 1's node is back, and again after.
# Rule (files-go-home.md): a holder on which other ranks began keeps the names of its own files, so the next job's ranks read their own. In a control run both nodes are back for the first recovery.
# Cause: Service::tenure_of() in agent/home/service.cpp sets has_own_place only for a job that the agent knows, and the agent of a recovery knows none.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2)
start = lambda: Job(site, "n1:2,n2:2", 2, "--map-by", "node")
for rank, node in enumerate(site.nodes):
    node.must("sh", "-c", f"echo rank {rank}, day 1 >{WORK}/restart; sync -f {WORK}")
time.sleep(1)
job = start()
job.rank(1, "true")
site.head.must(FERRY, "drain", "n2")
site.n2.switch_off()
job.rank(1, "echo rank 1, day 9 >restart; sync -f .")
site.n1.switch_off()
job.kill_launcher()
site.n1.boot()
CONTROL or site.head.ferry("recover")
site.n2.boot()
statuses = [site.head.ferry("recover")[0]]
job = start()
for rank in 0, 1:
    job.try_rank(rank, f"echo reader {rank}: $(cat restart)")
statuses.append(job.end())
read = sorted(line for line in job.output().splitlines() if line.startswith("reader"))
read == ["reader 0: rank 0, day 1", "reader 1: rank 1, day 9"] or fail(f"recover and the next job exit {statuses}, and its ranks read {read}")
ok()
END
