# n1 is replaced by n4. Once it is repaired, with its disk as it was, it takes the place of the spare. Rank 1 is drained onto it, and rank 1's node is off for good, as `ferry recover --gone` says.
# Rule (later-jobs.md): what an heir has of its former place in the job is set aside, so rank 1's restart file gets its name. In a control run a fifth machine replaces the spare.
# Cause: find_leftovers() in image/home/heirs.cpp looks for a former place only on a successor, and not on the heir of a node that is off.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(5)
spare = site.n5 if CONTROL else site.n1
job = Job(site, "n1,n2,n3:2", 2, "--spares", 1, "--no-spread")
for rank in 0, 1:
    job.rank(rank, f"echo rank {rank}, day 1 >restart")
site.head.must(FERRY, "drain", "n1")
site.head.must(FERRY, "replace", "n1", "n4")
site.head.must(FERRY, "drain", "n3")
site.n1.reboot()
site.head.must(FERRY, "replace", "n3", spare.name)
site.head.must(FERRY, "drain", "n2")
site.n2.switch_off()
for rank in 0, 1:
    job.rank(rank, f"echo rank {rank}, day 9 >restart")
statuses = [job.end(), site.head.ferry("recover", "--gone", "n2")[0]]
found = spare.files()
found.get("restart") == "rank 1, day 9\n" or fail(f"the job and recover exit {statuses}, and the heir has {found}")
ok()
END
