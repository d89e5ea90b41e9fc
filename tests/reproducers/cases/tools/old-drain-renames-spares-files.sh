# Once, in another directory, n2 was the heir of n1. Later a job in the user's home leaves n3 for n4, and n3 is switched off. n2 is an idle spare.
# Rule (later-jobs.md): n4 has never had a place, so its own old files keep their names. A control run lacks the earlier drain.
# Cause: name_possible_heirs() in cli/launch/places.cpp dates all heirs by any spare that any "moved" line names, for any directory.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(4)
site.n4.must("sh", "-c", "cd; mkdir .ssh thesis; echo key >.ssh/authorized_keys; echo text >thesis/draft; echo true >.profile")
if not CONTROL:
    job = Job(site, "n1,n2", 1, "--spares", 1)
    job.rank(0, "echo day 1 >restart")
    site.head.must(FERRY, "drain", "n1")
    site.n1.switch_off()
    job.rank(0, "echo day 9 >restart")
    job.end() == 0 or fail(f"set-up: {job.output()}")
    Job(site, "n1,n2", 1, "--spares", 1).end() == 0 or fail("set-up: no run on the heir")
job = Job(site, "n3,n4,n2", 1, "--spares", 2, work="/home/alice")
job.rank(0, "echo 1 >result")
site.head.must(FERRY, "drain", "n3", "--to", "n4")
site.n3.switch_off()
job.rank(0, "echo 2 >result")
job.end() == 0 or fail(f"set-up: {job.output()}")
if site.n4.run("sh", "-c", "cd; cat .ssh/authorized_keys thesis/draft .profile")[0] != 0:
    fail("the home on n4 has " + site.n4.must("ls", "-A", "/home/alice", "/home/alice/.ssh"))
ok()
END
