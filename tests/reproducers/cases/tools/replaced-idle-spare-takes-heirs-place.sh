# n2 is the heir of n1, and has the newest restart file. It is an idle spare of another job, which has moved a rank, and replaces it by n3, so no file moves. n2 stays on.
# Rule (later-jobs.md): later runs start beside the newest files, or are refused. A control run has no replacement.
# Cause: find_successors() in cli/launch/released_hosts.cpp names the new machine, although no store has gone there.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(5)
job = Job(site, "n1,n2,n3", 1, "--spares", 2)
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1", "--to", "n2")
site.n1.switch_off()
job.rank(0, "echo day 9 >restart")
job.end() == 0 or fail(f"set-up: {job.output()}")
job = Job(site, "n1,n2,n3", 1, "--spares", 2)
job.rank(0, "echo day 20 >restart")
job.end() == 0 or fail(f"set-up: {job.output()}")
job = Job(site, "n4,n2,n5", 1, "--spares", 2, work="/tmp")
job.rank(0, "true")
site.head.must(FERRY, "drain", "n4", "--to", "n5")
job.rank(0, "echo 1 >other")
CONTROL or site.head.must(FERRY, "drain", "n2")
CONTROL or site.head.must(FERRY, "replace", "n2", "n3")
job.end() == 0 or fail(f"set-up: {job.output()}")
status, said = site.head.ferry("run", *site.launch, "--host", "n1,n2,n3", "--spares", 2, "-n", 1, "--wdir", WORK,
                               "sh", "-c", "hostname; cat restart || echo a cold start")
status == 125 or "day 20" in said or fail(f"the third run exited {status}: {said}")
ok()
END
