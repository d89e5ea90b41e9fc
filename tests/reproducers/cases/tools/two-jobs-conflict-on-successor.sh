# Each host has its own records. Two models share n1, each in its own directory. It is drained, and replaced by n3 in both jobs. Both rewrite a file and remove one, and end.
# Rule (files-go-home.md): the later run delivers only its own changes, and brings back nothing that the other has removed. In a control run the hosts share their records.
# Cause: note_carried_root() leaves its note only for jobs that have a record on the successor. One whose store is on another node has none there.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(3, shared_home=CONTROL)
for name in "ocean", "ice":
    site.n1.must("mkdir", f"{WORK}/{name}")
    Job(site, "n1,n2", 1, "--spares", 1, name=name, work=f"{WORK}/{name}").rank(0, "echo day 1 >restart; touch busy")
site.n1.must(FERRY, "drain", "--here")
for job in site.jobs:
    site.head.must(FERRY, "replace", "n1", "n3", "--job", job.name)
    job.rank(0, "echo day 9 >restart; rm busy")
statuses = [job.end() for job in site.jobs]
found = sorted(name for name in site.n3.files() if "before-ferry" not in name)
(statuses, found) == ([0, 0], ["ice/restart", "ocean/restart"]) or fail(f"the jobs exited {statuses}, and n3 has {found}")
ok()
END
