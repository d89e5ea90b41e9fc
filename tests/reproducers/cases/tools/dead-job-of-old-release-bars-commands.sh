# A job dies in a loss of power, and ferry is upgraded. The job is started again, and a node is drained and switched off. Then another must be drained.
# Rule (upgrades.md): new jobs use the new release, and their commands work. In a control run there is no upgrade.
# Cause: choose_job() in cli/reach.cpp counts another release's job as running if any one of its nodes is silent, and does not ask that release.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(3, upgradable=True)
Job(site, "n1,n2,n3", 1, "--spares", 2).rank(0, "true")
site.head.must("sync", "-f", "/home")
for machine in site.machines.values():
    machine.switch_off()
    CONTROL or machine.install(site.new_release)
    machine.boot()
Job(site, "n1,n2,n3", 1, "--spares", 2).rank(0, "true")
site.head.must(FERRY, "drain", "n1", "--to", "n2")
site.n1.switch_off()
status, said = site.head.ferry("drain", "n2", "--job", "ocean")
status == 0 or fail(f"the drain exited {status}: {said}")
ok()
END
