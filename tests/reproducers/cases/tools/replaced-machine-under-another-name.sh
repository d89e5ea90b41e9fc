# n1 is drained and replaced, so the job's files go to n3. It stays on. The next job's line names it by its address.
# Rule (store-records.md): the check for outdated files compares nodes by names and addresses, so that launch is refused. In a control run the line says n1.
# Cause: find_first_node() in cli/home/replaced_machines.cpp compares only the name.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(3)
job = Job(site, "n1,n2", 1, "--spares", 1)
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1")
site.head.must(FERRY, "replace", "n1", "n3")
job.rank(0, "echo day 9 >restart")
job.end() == 0 or fail(f"set-up: {job.output()}")
host = "n1" if CONTROL else f"10.77.0.{site.n1.number}"
status, said = site.head.ferry("run", "--job", "ocean", *site.launch, "--host", host, "-n", 1, "--wdir", WORK, "cat", "restart")
status == 125 or fail(f"the next job exited {status}, and read {said} and not day 9")
ok()
END
