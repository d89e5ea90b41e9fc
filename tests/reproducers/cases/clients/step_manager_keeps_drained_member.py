import time

from batch_site import CONTROL, HEADER, pause, require, site_of

SETTINGS = "KillWait=3\nPrologFlags=Contain\n" + ("" if CONTROL else "SlurmctldParameters=enable_stepmgr")
SCRIPT = (
    HEADER
    + f"""set -e
unset SLURM_STEPMGR
srun sh -c 'echo 100 >$SCRATCH/restart.$SLURM_PROCID; {pause("run")}; echo 200 >$SCRATCH/restart.$SLURM_PROCID'
srun sh -c 'cat $SCRATCH/restart.$SLURM_PROCID >>seen'
"""
)

with site_of(3, grace=30, settings=SETTINGS) as site:
    job = site.sbatch(SCRIPT, "--nodelist=n[0-1]")
    site.at("run", 30)
    time.sleep(2)
    site.preempt("n1")
    site.go("run")
    outcome = site.end_of(job, 30)
    seen = site.user.read("seen").split()
    require(outcome == "COMPLETED 0:0" and seen == ["200"] * 4, f"the job is {outcome}, and its next run read {seen}")
