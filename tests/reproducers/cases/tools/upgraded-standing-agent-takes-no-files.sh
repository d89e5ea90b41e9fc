# Under standing agents, a first node is drained, gets a new ferry and reboots. The job then succeeds.
# Rule (upgrades.md): the job ends with 0, or else `ferry recover` brings its files home. In a control run the node is not upgraded.
# Cause: a standing agent never runs a job's kept release for a return, and `ferry recover` speaks one release with both ends.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2, upgradable=True, standing=True)
job = Job(site, "n1,n2", 1, "--spares", 1)
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1")
CONTROL or site.n1.install(site.new_release)
site.n1.reboot()
site.n1.start_agent()
job.rank(0, "echo day 9 >restart")
status = job.end()
recovered = [machine.ferry("recover")[0] for machine in site.machines.values()]
found = site.n1.files()["restart"].strip()
found == "day 9" or fail(f'status {status}, recover on each host {recovered}, "{found}" at home: {job.output()}')
ok()
END
