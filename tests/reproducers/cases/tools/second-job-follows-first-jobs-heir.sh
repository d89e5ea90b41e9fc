# Two models share n1, each in its own directory. They are drained onto different spares, and n1 is off. One ends and is started again before the other ends.
# Rule (later-jobs.md): the next job starts each rank beside the local files that it had before, or is refused. In a control run both go to one spare.
# Cause: avoid_drained_hosts() begins at the `moved` line of the launch directory, and so never asks whether n1 has several heirs.
PYTHONPATH=$CASES python3 - <<'END'
from cluster import *

site = Site(3)
spares = {"ocean": "n2", "ice": "n2" if CONTROL else "n3"}
site.n1.must("mkdir", *[f"{WORK}/{name}" for name in spares])
for name in spares:
    Job(site, "n1,n2,n3", 1, "--spares", 2, name=name, work=f"{WORK}/{name}").rank(0, "echo day 1 >restart")
for name, spare in spares.items():
    site.head.must(FERRY, "drain", "n1", "--job", name, "--to", spare, *["--stay-on"] * (name == "ocean"))
site.n1.switch_off()
for name, job in zip(spares, list(site.jobs)):
    job.rank(0, "echo day 9 >restart")
    job.end() == 0 or fail(f"set-up: {job.output()}")
    status, said = site.head.ferry("run", "--job", name, *site.launch, "--host", "n1,n2,n3", "--spares", 2, "-n", 1,
                                   "--wdir", f"{WORK}/{name}", "cat", "restart")
    status != 0 or "day 9" in said or fail(f"the next run of {name} exited 0 with {said.splitlines()[-1]}, not day 9: {said}")
ok()
END
