# Each host has its own records. A drained job's launcher is killed, and `ferry attach` follows the job on a node. `ferry stop` is given on the host of the launch.
# Rule (ferry-stop(1)): it exits 0 once the files are at home. In a control run the attach is on that host too.
# Cause: launcher_brings_files() in cli/stop.cpp takes the killed launcher's log, which nobody updates, for that of the present one.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2)
job = Job(site, "n1,n2", 1, "--spares", 1)
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1")
job.rank(0, "echo day 9 >restart")
time.sleep(2)
job.kill_launcher()
(site.head if CONTROL else site.n1).spawn(FERRY, "attach", log="attach")
time.sleep(2)
began = time.time()
status, said = site.head.ferry("stop")
site.n1.files() == {"restart": "day 9\n"} or fail("set-up: the files are not at home")
status == 0 or fail(f"all files are at home, but after {time.time() - began:.0f} s stop exits {status}: {said}")
ok()
END
