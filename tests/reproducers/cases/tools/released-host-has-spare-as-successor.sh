# A job with --release-command has a spare. n1 is drained onto it and released, and the spare gets n1's files under their names. The script gives the same line again.
# Rule (later-jobs.md): the next job starts n1's ranks on that spare. In a control run n1 is only switched off.
# Cause: note_released_hosts() knows only borrowed successors, and follow_released_hosts() refuses before heirs are looked for.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(2)
options = ["--spares", 1, *["--borrow-command", "false", "--release-command", "touch /run/shared/home/released"] * (not CONTROL)]
job = Job(site, "n1,n2", 1, *options)
job.rank(0, "echo day 1 >restart")
site.head.must(FERRY, "drain", "n1")
CONTROL or until((SHARED / "home/released").exists, 40) or fail("set-up: n1 was not released")
site.n1.switch_off()
job.rank(0, "echo day 9 >restart")
job.end() == 0 or fail(f"set-up: {job.output()}")
status, said = site.head.ferry("run", *site.launch, "--host", "n1,n2", "-n", 1, "--wdir", WORK, *options, "cat", "restart")
status == 0 and "day 9" in said or fail(f"n2 has {site.n2.files()['restart']}, and the next run exited {status}: {said}")
ok()
END
