# Rank 1 is drained onto rank 0's node, and its own is off at the job's end. Its restart file, equal on both nodes at first, takes that name there, and so does a new file.
# Rule (files-go-home.md): once `ferry recover` has mended rank 1's node, each rank of the next job reads its own files only.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2)
start = lambda: Job(site, "n1:2,n2:2", 2, "--map-by", "node")
for node in site.nodes:
    node.must("sh", "-c", f"echo day 1 >{WORK}/restart; sync -f {WORK}")
time.sleep(1)
job = start()
job.rank(1, "true")
site.head.must(FERRY, "drain", "n2")
site.n2.switch_off()
job.rank(1, "echo day 9 >restart; echo day 9 >spun-up")
statuses = [job.end()]
site.n2.boot()
statuses.append(site.head.ferry("recover")[0])
job = start()
for rank in 0, 1:
    job.try_rank(rank, f"echo rank {rank}: $(cat restart spun-up 2>/dev/null)")
statuses.append(job.end())
read = sorted(line for line in job.output().splitlines() if line.startswith("rank"))
(statuses, read) == ([0, 0, 0], ["rank 0: day 1", "rank 1: day 9 day 9"]) or fail(f"the statuses are {statuses}, and the next job reads {read}")
ok()
END
