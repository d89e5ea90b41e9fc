# n1 is drained and stays off, so the next run begins on n2. That is drained too, onto n3, and stays off. The user gives the `ferry recover --gone n2` that ferry offers, and the same line.
# Rule (later-jobs.md): a later job stays off a drained node that is still off. In a control run the user gives no `ferry recover`.
# Cause: find_closed() in cli/launch/drained_nodes.cpp calls n1 only while a store is owed to it. That store was on n2, and is given up.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(3)
for day, node, spare in (10, site.n1, "n2"), (20, site.n2, "n3"):
    job = Job(site, "n1,n2,n3", 1, "--spares", 2)
    job.rank(0, f"echo day {day - 5} >restart")
    site.head.must(FERRY, "drain", node.name, "--to", spare)
    node.switch_off()
    job.rank(0, f"echo day {day} >restart")
    job.end() == 0 or fail(f"set-up: {job.output()}")
CONTROL or site.head.must(FERRY, "recover", "--gone", "n2")
status, said = site.head.ferry("run", *site.launch, "--host", "n1,n2,n3", "--spares", 2, "-n", 1, "--wdir", WORK, "cat", "restart")
status == 0 and "day 20" in said or fail(f"the third run exited {status}: {said.splitlines()[-1]}")
ok()
END
