# The user has made `out` on n2 and n3. A file of rank 1's gets its name there on the spare n3, and `ferry recover` brings it home. In the next job n3 becomes the heir of rank 0's node, which has no `out`.
# Rule (later-jobs.md): an heir loses only what got its name there for an earlier job, so a job on n3 can still write into `out`. In a control run rank 1 writes beside `out`.
# Cause: note_spent_names() in image/home/heirs.cpp lists every name of the group's that has a new time of change, and not only those that ferry has made.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(3)
for node in site.n2, site.n3:
    node.must("sh", "-c", f"mkdir {WORK}/out; sync -f {WORK}")
time.sleep(1)
start = lambda: Job(site, "n1,n2,n3", 2, "--spares", 1)
job = start()
job.rank(0, "echo rank 0 >log")
job.rank(1, "echo converged >done" if CONTROL else "echo converged >out/done")
site.head.must(FERRY, "drain", "n2")
site.n2.switch_off()
statuses = [job.end()]
site.n2.boot()
statuses.append(site.head.ferry("recover")[0])
job = start()
job.rank(0, "echo rank 0 >>log")
site.head.must(FERRY, "drain", "n1")
site.n1.switch_off()
statuses.append(job.end())
answer = site.head.ferry("run", *site.launch, "--host", "n3", "-n", 1, "--wdir", WORK, "touch", "out/plot")
answer[0] == 0 or fail(f"all commands exit {statuses}, and a job on n3 gives {answer}")
ok()
END
