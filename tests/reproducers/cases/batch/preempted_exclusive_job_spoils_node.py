from batch_site import CONTROL, HEADER, pause, require, site_of, soon

with site_of(3, grace=30, settings="KillWait=3") as site:
    job = site.sbatch(HEADER + f"srun sh -c '{pause('model')}'\n", "--exclusive", plain=CONTROL)
    site.at("model")
    owner = site.preempt("n1")
    site.go("model")
    site.end_of(job)
    site.command("scancel", owner).ok()
    require(soon(lambda: not site.jobs(), 60), "set-up: the jobs do not end")
    outcome = site.end_of(site.sbatch("#!/bin/sh\ntrue\n", "--nodelist=n1", "--exclusive", plain=True), 40)
    require(outcome == "COMPLETED 0:0", f"n1 is {site.state_of('n1')}, and after 40 s the queue is: {site.queue()}")
