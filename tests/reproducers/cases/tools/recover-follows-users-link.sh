# Root's drained job in a user's directory is cut short by a loss of power. On the spare the user has put a link in the store's place. Root runs `ferry recover`.
# Rule (security.md): nothing changes in a directory that the user may not write. In a control run the user leaves the store alone.
# Cause: take_store() and remove_stored_root() in image/local/left_stores.cpp go by the store's path, follow a link, and check no owner.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2, jobs_of_root=True)
for node in site.nodes:
    node.must("sh", "-ec", "mkdir -p /var/lib/service; touch /var/lib/service/lock", root=True)
    node.must("mkdir", "/home/alice/case")
job = Job(site, "n1,n2", 1, "--spares", 1, work="/home/alice/case")
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1", root=True)
job.rank(0, "echo day 9 >restart")
time.sleep(2)
for machine in site.machines.values():
    machine.must("sync", "-f", "/", root=True)
for machine in site.machines.values():
    machine.switch_off()
for machine in site.machines.values():
    machine.boot()
CONTROL or site.n2.must("sh", "-ec", "cd ~/case; store=$(echo .ferry-store-*); mv $store old; ln -s /var/lib/service $store")
look = lambda: site.n2.must("find", "/var/lib/service", "-printf", "%p:%m ", root=True)
before = look()
status, said = site.head.ferry("recover", root=True)
look() == before or fail(f"recover gave {status}, and root's [{before}] has become [{look()}]")
CONTROL and status != 0 and fail(f"recover exited {status}: {said}")
ok()
END
