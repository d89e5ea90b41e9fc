# A user's job works in a closed directory within a colleague's project directory. After a drain the colleague renames that project directory on the spare.
# Rule (security.md): other users can obstruct a move, but not stop a job. In a control run the colleague renames nothing.
# Cause: the store lies in the colleague's directory, and check_intact() in image/local/left_stores.cpp and the return find it by its path.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2)
for node in site.nodes:
    node.must("sh", "-ec", "install -d -o 2002 /scratch/bob; install -d -o 2002 -g 100 -m 3775 /scratch/bob/project", root=True)
site.n1.must("mkdir", "-m", "700", "/scratch/bob/project/alice")
job = Job(site, "n1,n2", 1, "--spares", 1, work="/scratch/bob/project/alice")
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1")
job.rank(0, "echo day 9 >restart")
as_bob = "setpriv", "--reuid=2002", "--regid=2002", "--groups=100"
CONTROL or site.n2.must(*as_bob, "mv", "/scratch/bob/project", "/scratch/bob/last-year", root=True)
time.sleep(3)
job.try_rank(0, "echo day 18 >restart")
status = job.end()
recovered = site.head.ferry("recover")[0]
found = site.n1.must("cat", "/scratch/bob/project/alice/restart").strip()
(status, found) == (0, "day 18") or fail(f'status {status}, recover {recovered}, "{found}" at home: {job.output()}')
ok()
END
