# ferry is upgraded on a node that has a user's rank. Root gives `ferry status --all` there.
# Rule (upgrades.md, chapter 9): it shows the running job with its rank and nodes. In a control run there is no upgrade.
# Cause: summarize_job() in cli/status/site_status.cpp asks with its own release, and takes the refusal for a job without nodes.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2, upgradable=True)
job = Job(site, "n1,n2", 1, "--spares", 1)
job.rank(0, "true")
until(lambda: site.n1.run("sh", "-c", "ls ~/.ferry/releases/*-version-??/bin/ferry")[0] == 0, 30) or fail("set-up: no kept release")
CONTROL or site.n1.install(site.new_release)
site.n1.must(FERRY, "status")
status, said = site.n1.ferry("status", "--all", root=True)
"running, 1 ranks" in said and "n1: active" in said or fail(f"it exited {status}, and said: {said}")
ok()
END
