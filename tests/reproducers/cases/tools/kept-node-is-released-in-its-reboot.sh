# A script's side step writes a result on n1 just after its rank has left for a borrowed machine. ferry keeps n1 for that file, and says so. n1 is then switched off for its maintenance, as the drain allows.
# Rule (borrowing.md): a node is kept while it has a file that the ranks have not taken along. In a control run n1 stays on.
# Cause: outside Slurm, look_at_disks() in cli/watch/examination.cpp frees any node that has had a copy and does not answer. What an earlier look has found is forgotten.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2)
job = Job(site, "n1", 1, "--borrow-command", "echo n2", "--release-command", "touch /run/shared/home/released")
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1")
site.n1.must("sh", "-c", f"echo day 1 >{WORK}/plot")
until(lambda: "only up-to-date copy" in job.output(), 40) or fail(f"set-up: n1 was not kept: {job.output()}")
CONTROL or site.n1.shut_down()
until((SHARED / "home/released").exists, 45) and fail(f"n1 was released after all: {job.output()}")
ok()
END
