# A drained first node reboots, and its prolog stages the old restart file again. `ferry stop` ends the job. The caller then reads that file.
# Rule (ferry-stop(1)): the command fails if the files cannot go home. The launcher's 143 hides its 125, so no other status tells. In a control run nothing is staged.
# Cause: check_returned() in cli/stop.cpp looks only for stranded stores, and not for a version that is not the job's and keeps the name.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2)
job = Job(site, "n1,n2", 1, "--spares", 1)
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1")
site.n1.reboot()
CONTROL or site.n1.must("sh", "-c", f"echo day 0 >{WORK}/restart")
job.rank(0, "echo day 9 >restart")
status, said = site.head.ferry("stop")
found = site.n1.files()["restart"].strip()
status != 0 or found == "day 9" or fail(f'stop exited 0 and said "{said}", with "{found}" at home; the launcher exited {wait(job.launcher, 30)}')
ok()
END
