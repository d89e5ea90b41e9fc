# Both nodes are given the same restart file, which only rank 0 rewrites, before and after its drain onto rank 1's node. Its own node is off for good, and `ferry recover --gone` says so.
# Rule (files-go-home.md): a gone node's output takes its name from a file that was there before the job. In a control run rank 0 writes only after the drain.
# Cause: takes_name() in image/home/placement.cpp lets a holder with its own place keep a file that differs from the one that left, and `--gone` does not take that back.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2)
for node in site.nodes:
    node.must("sh", "-c", f"echo day 0 >{WORK}/restart; sync -f {WORK}")
time.sleep(1)
job = Job(site, "n1:2,n2:2", 2, "--map-by", "node")
job.rank(0, "true" if CONTROL else "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1")
site.n1.switch_off()
job.rank(0, "echo day 9 >restart")
statuses = [job.end(), site.head.ferry("recover", "--gone", "n1")[0]]
answer = site.head.ferry("run", *site.launch, "--host", "n2", "-n", 1, "--wdir", WORK, "cat", "restart")
answer == (0, "day 9\n") or fail(f"the job and recover exit {statuses}, the next job gives {answer}, and n2 has {site.n2.files()}")
ok()
END
