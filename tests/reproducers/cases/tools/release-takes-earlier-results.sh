# A script's first run leaves a result on n2's own disk. Its second has n2 as a spare. n2 is drained, and --release-command ends machines.
# Rule (borrowing.md): a node is kept while the user has a local file there that the ranks have not taken along. In a control run the second run has a rank there too.
# Cause: outside Slurm, may_have_files() in cli/watch/examination.cpp looks only at nodes on which this job's ranks began.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(3)
lending = ["--borrow-command", "echo n3", "--release-command", "touch /run/shared/home/released"]
job = Job(site, "n1,n2", 2, *lending)
job.rank(1, "echo day 9 >result")
job.end() == 0 or fail(f"set-up: {job.output()}")
job = Job(site, "n1,n2", 2, *lending) if CONTROL else Job(site, "n1,n2", 1, "--spares", 1, *lending)
job.rank(0, "true")
site.head.must(FERRY, "drain", "n2")
released = (SHARED / "home/released").exists
until(lambda: released() or "given back yet" in job.output(), 40)
job.end() == 0 or fail(f"set-up: {job.output()}")
kept = [site.n1, site.n3] if released() else site.nodes
any("result" in node.files() for node in kept) or fail(f"n2 was released with the only copy of the result: {job.output()}")
ok()
END
