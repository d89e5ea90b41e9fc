# A model works at the top of the user's scratch. Its node is off at its end, so its next run begins on the spare, reads the mesh and adds a restart file. `ferry recover` mends the node. Another model's rank is then drained onto that spare, and its node is off at the end.
# Rule (later-jobs.md): files stay if somebody had gone on working among them, so the first model's third run, which begins on the spare, finds its mesh. In a control run both work one directory lower.
# Cause: note_spent_names() in image/home/heirs.cpp skips the root itself, whose time is the only sign of a file that was added there.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(3)
work = WORK if CONTROL else "/scratch/alice"
start = lambda: Job(site, "n2,n3", 1, "--spares", 1, work=work)
job = start()
job.rank(0, "echo mesh >mesh")
site.head.must(FERRY, "drain", "n2")
site.n2.switch_off()
job.rank(0, "echo day 9 >restart.9")
statuses = [job.end()]
job = start()
job.rank(0, "cat mesh restart.9 && echo day 18 >restart.18")
statuses.append(job.end())
site.n2.boot()
statuses.append(site.head.ferry("recover")[0])
job = Job(site, "n1,n3", 1, "--spares", 1, name="ice", work=work)
job.rank(0, "echo ice >ice.log")
site.head.must(FERRY, "drain", "n1")
site.n1.switch_off()
statuses.append(job.end())
job = start()
job.rank(0, "echo sees *")
statuses.append(job.end())
seen = job.output().partition("sees ")[2].split()
{"mesh", "restart.9", "restart.18"} <= set(seen) or fail(f"all commands exit {statuses}, and the third run has only {seen}")
ok()
END
