# A first node is off at a job's end, so the next job runs on the spare. The node returns, and `ferry recover` calls it up to date. A third job names that node alone.
# Rule (files-go-home.md): no launch starts ranks beside outdated files in silence. In a control run the third job has the spare in its line.
# Cause: avoid_drained_hosts() in cli/launch/drained_nodes.cpp knows that the place has moved, and says nothing if it cannot use the heir.
# HOW=directory gives the whole line from another directory, which that record does not cover, although --wdir is the same.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2)
job = Job(site, "n1,n2", 1, "--spares", 1)
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1")
site.n1.switch_off()
job.rank(0, "echo day 9 >restart")
job.end() == 0 or fail(f"set-up: {job.output()}")
job = Job(site, "n1,n2", 1, "--spares", 1)
job.rank(0, "echo day 18 >restart")
job.end() == 0 or fail(f"set-up: {job.output()}")
site.n1.boot()
site.head.must(FERRY, "recover")
elsewhere = os.environ.get("HOW") == "directory" and not CONTROL
hosts = ["n1,n2", "--spares", 1] if CONTROL or elsewhere else ["n1"]
answer = site.head.run("env", "-C", "/tmp" if elsewhere else "/", FERRY, "run", *site.launch, "--host", *hosts, "-n", 1,
                       "--wdir", WORK, "cat", "restart")
answer != (0, "day 9\n") or fail("the third job reads day 9 and not day 18, with status 0 and no message")
ok()
END
