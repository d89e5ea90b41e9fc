# Rank 1 is drained onto rank 0's node, and its own is off at the job's end. Only rank 1 has rewritten its restart file in this job. Its node returns, and `ferry recover` runs.
# Rule (files-go-home.md): recover exits 0 only if no first node has a wrong file, so the next job's ranks read their own. In a control run the node stays on.
# Cause: takes_name() in image/home/placement.cpp sets a first node's file from before the job aside for another group's output, and the later return does not undo that.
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
CONTROL or site.n2.switch_off()
job.rank(1, "echo rank 1, day 9 >restart")
statuses = [job.end()]
CONTROL or site.n2.boot()
statuses.append(site.head.ferry("recover")[0])
job = start()
for rank in 0, 1:
    job.try_rank(rank, f"sed 's/^/read by {rank}: /' restart", 10)
statuses.append(job.end())
read = sorted(line for line in job.output().splitlines() if line.startswith("read by"))
read == ["read by 0: rank 0, day 1", "read by 1: rank 1, day 9"] or fail(f"the job, recover and the next job exit {statuses}, and its ranks read {read}")
ok()
END
