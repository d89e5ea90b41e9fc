# Under standing agents a drained job dies in a loss of power. The agents start again, and the login host gets a new ferry before the nodes do. The user runs `ferry recover`.
# Rule (files-go-home.md): it exits 0 only if no first node that answers has an outdated file. In a control run the login host is not upgraded.
# Cause: state_of_job() in cli/home/outdated_nodes.cpp takes any agent of another release for the job's, and a failure of that release's `ferry status` for a job that runs.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2, upgradable=True, standing=True)
job = Job(site, "n1,n2", 1, "--spares", 1)
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1")
site.n1.switch_off()
job.rank(0, "echo day 9 >restart; sync -f .")
site.head.must("sync", "-f", "/home")
for machine in site.head, site.n2:
    machine.switch_off()
for machine in site.machines.values():
    machine.boot()
for node in site.nodes:
    node.start_agent()
CONTROL or site.head.install(site.new_release)
status, said = site.head.ferry("recover")
found = site.n1.files()["restart"].strip()
status != 0 or found == "day 9" or fail(f'recover exited 0 with "{found}" at home: {said}')
ok()
END
