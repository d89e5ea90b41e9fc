# Rank 1's node is off when a job ends, so its files get their names on the spare. `ferry recover` later brings them home. In the next job rank 0's node is drained and off.
# Rule (later-jobs.md): the third job finds on the heir what rank 0 had on its own node. In a control run the first job is not drained.
# Cause: the files that ferry has named on the spare stay there after their return, and nothing marks them as outdated for a later heir.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(3)
start = lambda: Job(site, "n1,n2,n3", 2, "--spares", 1)
job = start()
job.rank(0, "echo rank 0 >log")
job.rank(1, "echo rank 1 has converged >done")
if not CONTROL:
    site.head.must(FERRY, "drain", "n2")
    site.n2.switch_off()
statuses = [job.end()]
CONTROL or site.n2.boot()
statuses.append(site.head.ferry("recover")[0])
job = start()
job.rank(0, "echo rank 0 >>log")
site.head.must(FERRY, "drain", "n1")
site.n1.switch_off()
statuses.append(job.end())
job = start()
job.rank(0, "echo sees $(cat *)")
statuses.append(job.end())
seen = job.output().partition("sees ")[2].strip()
seen == "rank 0 rank 0" or fail(f'all commands exit {statuses}, and rank 0 has the files "{seen}"')
ok()
END
