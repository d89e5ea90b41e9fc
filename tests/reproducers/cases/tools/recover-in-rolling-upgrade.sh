# The login host gets a new ferry before the nodes do. A job of the old one ends while its drained first node is off. That is back, and the user runs `ferry recover`.
# Rule (upgrades.md): commands for a job run its kept release, so the files come home. In a control run the login host is not upgraded.
# Cause: cli/recover.cpp never switches to the job's release, and starts agents with its own --release, which the nodes lack.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2, upgradable=True)
job = Job(site, "n1,n2", 1, "--spares", 1)
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1")
site.n1.switch_off()
CONTROL or site.head.install(site.new_release)
job.rank(0, "echo day 9 >restart")
job.end() == 0 or fail(f"set-up: {job.output()}")
site.n1.boot()
status, said = site.head.ferry("recover")
found = site.n1.files().get("restart", "").strip()
(status, found) == (0, "day 9") or fail(f'recover exited {status} with "{found}" at home: {said}')
ok()
END
