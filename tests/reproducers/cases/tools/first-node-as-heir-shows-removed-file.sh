# n1 is drained and off, so the next run begins on n2, and removes a file. n1 is on again, and is the heir of n2 in the third run.
# Rule (later-jobs.md): the fourth run finds on n1 what it would have found on n2.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2)
job = Job(site, "n1,n2", 1, "--spares", 1)
job.rank(0, "echo day 1 >restart; echo day 1 >checkpoint")
site.head.must(FERRY, "drain", "n1")
site.n1.switch_off()
job.rank(0, "echo day 9 >restart")
job.end() == 0 or fail(f"set-up: {job.output()}")
job = Job(site, "n1,n2", 1, "--spares", 1)
job.rank(0, "rm checkpoint")
job.end() == 0 or fail(f"set-up: {job.output()}")
site.n1.boot()
site.head.must(FERRY, "recover")
job = Job(site, "n1,n2", 1, "--spares", 1)
job.rank(0, "true")
site.head.must(FERRY, "drain", "n2")
site.n2.switch_off()
job.rank(0, "echo day 20 >restart")
job.end() == 0 or fail(f"set-up: {job.output()}")
status, said = site.head.ferry("run", *site.launch, "--host", "n1,n2", "--spares", 1, "-n", 1, "--wdir", WORK,
                               "sh", "-c", "test ! -e checkpoint && cat restart")
status == 0 and "day 20" in said or fail(f"the fourth run exited {status} beside {site.n1.files()}: {said}")
ok()
END
