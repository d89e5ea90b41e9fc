# n1 is drained, and replaced by n4. Then n2 is drained, onto n4, and switched off. The job ends, n2 returns, and `ferry recover` runs. The job is started again.
# Rule (patching.md): n1's files go to its successor, so rank 0 reads its own restart file there. In a control run n2 stays on.
# Cause: Recipient::update_root() in image/home/parcel.cpp notes no own_output for a successor, so takes_name() takes its files for another job's outdated copies.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(4)
job = Job(site, "n1,n2,n3", 2, "--spares", 1)
for rank in 0, 1:
    job.rank(rank, f"echo rank {rank}, day 1 >restart")
site.head.must(FERRY, "drain", "n1")
site.head.must(FERRY, "replace", "n1", "n4")
site.head.must(FERRY, "drain", "n2")
CONTROL or site.n2.switch_off()
for rank in 0, 1:
    job.rank(rank, f"echo rank {rank}, day 9 >restart")
status = job.end()
CONTROL or site.n2.boot()
recovered = site.head.ferry("recover")[0]
again = Job(site, "n4,n2,n3", 2, "--spares", 1)
for rank in 0, 1:
    again.try_rank(rank, "cat restart", 10)
statuses = [status, recovered, again.end()]
read = [line for line in again.output().splitlines() if line.startswith("rank")]
read == ["rank 0, day 9", "rank 1, day 9"] or fail(f"the job, recover and the next job exit {statuses}, and its ranks read {read}")
ok()
END
