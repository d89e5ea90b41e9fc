# n2 is the heir of n1, and has the newest restart file. n1 is on again. The same script then drains n2 as an idle spare of another job. n2 stays on.
# Rule (later-jobs.md): the next run starts beside the newest files, or is refused. A control run does not drain n2.
# Cause: avoid_drained_hosts() in cli/launch/drained_nodes.cpp follows a closed spare to no heir, and falls back on n1 without a word.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(3)
job = Job(site, "n1,n2", 1, "--spares", 1)
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1")
site.n1.switch_off()
job.rank(0, "echo day 9 >restart")
job.end() == 0 or fail(f"set-up: {job.output()}")
job = Job(site, "n1,n2", 1, "--spares", 1)
job.rank(0, "echo day 20 >restart")
job.end() == 0 or fail(f"set-up: {job.output()}")
site.n1.boot()
site.head.must(FERRY, "recover")
job = Job(site, "n3,n2", 1, "--spares", 1, work="/tmp")
job.rank(0, "true")
CONTROL or site.head.must(FERRY, "drain", "n2")
job.end() == 0 or fail(f"set-up: {job.output()}")
status, said = site.head.ferry("run", *site.launch, "--host", "n1,n2", "--spares", 1, "-n", 1, "--wdir", WORK, "cat", "restart")
status == 125 or "day 20" in said or fail(f"the third run exited {status}: {said}")
ok()
END
