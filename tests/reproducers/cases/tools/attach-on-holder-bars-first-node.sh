# Each host has its own records. A job is drained, and its launcher is killed. `ferry attach` on the spare sees the job end, with all files at home. No node reboots.
# Rule (files-go-home.md): `ferry recover` then exits 0, and the next job starts. In a control run the attach is given on the host of the launch.
# Cause: the attach removes the holder's log. The killed launcher's log still has the store as live, so its absence counts as a loss.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2)
job = Job(site, "n1,n2", 1, "--spares", 1)
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1")
job.rank(0, "echo day 9 >restart")
time.sleep(2)
job.kill_launcher()
(job.orders / "stop").touch()
(site.head if CONTROL else site.n2).must(FERRY, "attach")
site.n1.files() == {"restart": "day 9\n"} or fail("set-up: the files are not at home")
time.sleep(5)
recovered = [site.head.ferry("recover") for _ in range(2)]
status, said = site.head.ferry("run", *site.launch, "--host", "n1", "-n", 1, "--wdir", WORK, "true")
(recovered[1][0], status) == (0, 0) or fail(f"all files are at home, but the next job gives {status}, and recover {recovered[1]}")
ok()
END
