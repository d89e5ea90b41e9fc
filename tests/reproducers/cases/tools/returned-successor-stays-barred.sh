# A pool has two hosts. In a script's first run n1 is drained, and n2 is borrowed. In the second n2 is drained, and n1 is borrowed, so it gets the newest files.
# Rule (borrowing.md): the third run starts on n1, beside those files. In a control run the second borrows a third host.
# Cause: the note that bars a replaced machine, in cli/home/replaced_machines.cpp, outlasts the delivery of the same place's later files to it. Its advice leads to n2's older ones.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(3)
for day, leaving, borrowed in (10, "n1", "n2"), (20, "n2", "n3" if CONTROL else "n1"):
    lending = ["--borrow-command", f"echo {borrowed}", "--release-command", "touch /run/shared/home/$FERRY_NODE"]
    job = Job(site, "n1", 1, *lending)
    job.rank(0, f"echo day {day - 5} >restart")
    site.head.must(FERRY, "drain", leaving)
    until((SHARED / "home" / leaving).exists, 40) or fail(f"set-up: {leaving} was not released")
    job.rank(0, f"echo day {day} >restart")
    job.end() == 0 or fail(f"set-up: {job.output()}")
site.head.must(FERRY, "recover")
status, said = site.head.ferry("run", *site.launch, "--host", "n1", "-n", 1, "--wdir", WORK, *lending, "cat", "restart")
status == 0 and "day 20" in said or fail(f"n1 has {site.n1.files()['restart']}, and the third run exited {status}: {said}")
ok()
END
