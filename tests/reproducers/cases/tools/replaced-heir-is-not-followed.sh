# n1 is drained and off, so the next run begins on n2. That is replaced by n3. n1 is on again, and has got the first run's files.
# Rule (later-jobs.md): later runs start beside the newest files.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(4)
job = Job(site, "n1,n2,n4", 1, "--spares", 2)
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1", "--to", "n2")
site.n1.switch_off()
job.rank(0, "echo day 9 >restart")
job.end() == 0 or fail(f"set-up: {job.output()}")
job = Job(site, "n1,n2,n4", 1, "--spares", 2)
job.rank(0, "true")
site.head.must(FERRY, "drain", "n2", "--to", "n4")
site.head.must(FERRY, "replace", "n2", "n3")
job.rank(0, "echo day 20 >restart")
job.end() == 0 or fail(f"set-up: {job.output()}")
site.n1.boot()
site.head.ferry("recover")
status, said = site.head.ferry("run", *site.launch, "--host", "n1,n3", "--spares", 1, "-n", 1, "--wdir", WORK, "cat", "restart")
status == 0 and "day 20" in said or fail(f"the third run exited {status}: {said}")
ok()
END
