# A rank writes its first local file after its drain. Its first node is off at the job's end, and is on again for a rerun whose line lacks the spare.
# Rule (files-go-home.md): the rerun is refused until `ferry recover`, and then finds the file. In a control run the rank has also written a log before the drain.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2)
job = Job(site, "n1,n2", 1, "--spares", 1)
job.rank(0, "echo begun >log" if CONTROL else "true")
site.head.must(FERRY, "drain", "n1")
site.n1.switch_off()
job.rank(0, "echo day 9 >restart")
job.end() == 0 or fail(f"set-up: {job.output()}")
site.n1.boot()
rerun = lambda: site.head.ferry("run", "--job", "ocean", *site.launch, "--host", "n1", "-n", 1, "--wdir", WORK,
                                "sh", "-c", "cat restart 2>/dev/null || echo day 0")
status, said = rerun()
status == 125 and "ferry recover" in said or fail(f"the rerun exits {status}, and prints: {said}")
site.head.must(FERRY, "recover")
status, said = rerun()
status == 0 and "day 9" in said or fail(f"after the recovery, the rerun exits {status}, and prints: {said}")
ok()
END
