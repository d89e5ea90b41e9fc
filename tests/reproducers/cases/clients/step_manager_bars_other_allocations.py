import os

from batch_site import CONTROL, HEADER, pause, require, site_of, soon

SETTINGS = "PrologFlags=Contain\n" + ("" if CONTROL else "SlurmctldParameters=enable_stepmgr")

with site_of(3, settings=SETTINGS) as site:
    if "BORROW" in os.environ:
        job = site.sbatch(
            HEADER + f"ferry run --hand-back --rejoin auto sh -c '{pause('run')}'\n",
            "-wn[0-1]",
            "--no-kill",
            plain=True,
        )
        site.at("run")
        site.set_state("n1", "DRAIN")
        require(
            soon(lambda: site.state_of("n1") == "drained", 80),
            f"80 s after its DRAIN, the job has n1, and n2 is {site.state_of('n2')}",
        )
        site.go("run")
    else:
        job = site.sbatch(HEADER + "srun hostname\n")
    outcome = site.end_of(job, 30)
    require(outcome == "COMPLETED 0:0", f"the job is {outcome}: {site.user.read('out')}")
