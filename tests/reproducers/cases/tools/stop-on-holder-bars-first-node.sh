# Each host has its own records. The first node of a detached job is drained and rebooted. `ferry stop` on the spare ends the job, and brings all files home.
# Rule (files-go-home.md): `ferry recover` then exits 0, and the next job starts. In a control run the stop is given on the host of the launch.
# Cause: the stop removes the holder's log, while the first node's still has the copy as live. Nobody can then say what has become of it.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2)
job = Job(site, "n1,n2", 1, "--spares", 1, "--detach", "--rejoin", "manual")
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1")
site.n1.switch_off()
site.n1.boot()
job.rank(0, "echo day 9 >restart")
(site.head if CONTROL else site.n2).must(FERRY, "stop")
site.n1.files() == {"restart": "day 9\n"} or fail("set-up: the files are not at home")
time.sleep(3)
recovered = [site.head.ferry("recover")[0] for _ in range(2)]
status, said = site.head.ferry("run", *site.launch, "--host", "n1", "-n", 1, "--wdir", WORK, "true")
(recovered, status) == ([0, 0], 0) or fail(f"all files are at home, but recover gives {recovered}, and the next job {status}: {said}")
ok()
END
