# A rank writes its first local file, a restart file, after its drain. Its first node is off at the job's end, and is on again for the next job.
# Rule (files-go-home.md, later-jobs.md): that job is refused, or finds the restart file. In a control run the rank has also written a log before the drain.
# Cause: a store of a job that has only added files has outdates_nothing (agent/home/outbox.cpp), and so bars nobody. The heir is used only while the node is silent.
# STAGED=1 gives the node an input file too.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2)
"STAGED" in os.environ and site.n1.must("sh", "-c", f"echo mesh >{WORK}/input; sync -f {WORK}")
job = Job(site, "n1,n2", 1, "--spares", 1)
job.rank(0, "echo begun >log" if CONTROL else "true")
site.head.must(FERRY, "drain", "n1")
site.n1.switch_off()
job.rank(0, "echo day 9 >restart")
job.end() == 0 or fail(f"set-up: {job.output()}")
site.n1.boot()
answer = site.head.ferry("run", *site.launch, "--host", "n1,n2", "--spares", 1, "-n", 1, "--wdir", WORK,
                         "sh", "-c", "cat restart 2>/dev/null || echo day 0")
note(str(answer))
answer != (0, "day 0\n") or fail("the next job begins at day 0 and not day 9, with status 0 and no message")
ok()
END
