# Each host has its own records. A detached job's first node is drained and replaced, and `ferry attach` on the spare sees the job end. It is started again as it was.
# Rule (files-go-home.md): no ranks start on the old machine's outdated files. In a control run the attach is given on the host of the launch.
# Cause: only the host of the attach notes the replaced machine. judge_seals() in agent/home/left_seals.cpp then takes the job for closed, and removes its seal.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(3)
job = Job(site, "n1,n2", 1, "--spares", 1, "--detach")
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1")
site.head.must(FERRY, "replace", "n1", "n3")
job.rank(0, "echo day 9 >restart")
(job.orders / "stop").touch()
(site.head if CONTROL else site.n2).must(FERRY, "attach")
"REBOOT" in os.environ and site.n1.reboot()
time.sleep(5)
site.n1.run("ls", "-A", "/scratch/alice")
again = Job(site, "n1,n2", 1, "--spares", 1)
again.try_rank(0, "cat restart", 10)
status = again.end()
status == 125 and "outdated" in again.output() or fail(f"the next job exits {status}, and prints: {again.output()}")
ok()
END
