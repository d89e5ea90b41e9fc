# A job only adds a restart file after its drain, and its first node is off at the end. The user gives the `ferry recover --gone` that ferry offers. The node is repaired, and the job is started again.
# Rule (files-go-home.md): that job is refused, or is told, or finds the newest restart file. In a control run there is no --gone.
# Cause: clear_machine() in cli/home/gone_machines.cpp reads the seal for a rerun only under Slurm. Elsewhere it finds nothing to set aside, and drops its note.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2)
job = Job(site, "n1,n2", 1, "--spares", 1)
job.rank(0, "echo day 1 >restart.1")
site.head.must(FERRY, "drain", "n1")
site.n1.switch_off()
job.rank(0, "echo day 9 >restart.9")
job.end() == 0 or fail(f"set-up: {job.output()}")
CONTROL or site.head.must(FERRY, "recover", "--gone", "n1")
site.n1.boot()
site.head.must(FERRY, "recover")
again = Job(site, "n1,n2", 1, "--spares", 1)
again.try_rank(0, "cat $(ls restart.* | tail -1)", 15)
status = again.end()
status != 0 or again.output() != "day 1\n" or fail("the next job goes on from day 1 and not day 9, with status 0 and no message")
ok()
END
