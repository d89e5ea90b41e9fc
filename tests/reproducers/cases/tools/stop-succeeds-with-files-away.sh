# `ferry stop` ends a job whose drained first node has a full disk, so the files cannot go home. The caller then reads its restart file.
# Rule (ferry-stop(1)): the command waits until the files have gone home, or fails. In a control run the disk has room.
# Cause: cli/stop.cpp takes the launcher's end for the files' return, and drops the status of its own attach(). DETACH=1 shows the latter.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2)
job = Job(site, "n1,n2", 1, "--spares", 1, *["--detach"] * ("DETACH" in os.environ))
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1")
CONTROL or site.n1.run("sh", "-c", "cat /dev/zero >/scratch/filler", root=True)
job.rank(0, "echo day 9 >restart; head -c 2M /dev/zero >>restart")
status, said = site.head.ferry("stop")
found = site.n1.files()["restart"][:5]
status != 0 or found == "day 9" or fail(f'stop exited 0 and said "{said[:80]}", with "{found}" at home')
CONTROL and status != 0 and fail(f"stop exited {status}: {said}")
ok()
END
