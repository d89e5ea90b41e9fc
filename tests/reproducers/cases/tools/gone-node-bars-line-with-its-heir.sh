# A drained first node is off at a job's end, and stays off. The user gives the `ferry recover --gone` that ferry offers, and starts the same line again.
# Rule (later-jobs.md): that job begins on the spare, beside the files. In a control run there is no --gone.
# Cause: has_files_only_on_heir() in cli/launch/drained_nodes.cpp takes a store that is owed no more for one that has gone home.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2)
job = Job(site, "n1,n2", 1, "--spares", 1)
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1")
site.n1.switch_off()
job.rank(0, "echo day 9 >restart")
job.end() == 0 or fail(f"set-up: {job.output()}")
CONTROL or site.head.must(FERRY, "recover", "--gone", "n1")
status, said = site.head.ferry("run", *site.launch, "--host", "n1,n2", "--spares", 1, "-n", 1, "--wdir", WORK, "cat", "restart")
status == 0 and "day 9" in said or fail(f"the next job exits {status}: {said}")
ok()
END
