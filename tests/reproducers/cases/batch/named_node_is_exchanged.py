from batch_site import CONTROL, HEADER, pause, require, site_of, soon

SCRIPT = HEADER + f"""#SBATCH --nodelist=n[0-1]
srun --ntasks=2 --ntasks-per-node=1 sh -c 'day=$(cat $SCRATCH/restart 2>/dev/null || echo 0)
  echo $day >began.$SLURM_PROCID; {pause("model")}; echo $((day + 1)) >$SCRATCH/restart'
"""

with site_of(3, settings="Prolog=/bin/true") as site:
    job = site.sbatch(SCRIPT, plain=CONTROL)
    site.at("model")
    if not CONTROL:
        soon(lambda: not site.jobs("-w", "n1"), 30)
    site.go("model")
    outcomes = [site.end_of(job), site.end_of(site.sbatch(SCRIPT, plain=CONTROL))]
    days = [site.user.read(f"began.{task}").strip() for task in range(2)]
    require(
        outcomes == ["COMPLETED 0:0"] * 2 and days == ["1", "1"],
        f"the jobs are {outcomes}, and the tasks of the second began at the days {days}",
    )
