from batch_site import CONTROL, HEADER, pause, require, site_of, soon

SCRIPT = HEADER + f"""set -e
each='srun --ntasks=2 --ntasks-per-node=1'
$each sh -c 'mkdir -p $SCRATCH/work; cd $SCRATCH/work; [ -e state ] || echo $CASE >state
  {pause("model")}; cp state $HOME/result.$SLURM_PROCID'
$each rm -r $SCRATCH/work
"""

with site_of(3, settings="Prolog=/bin/true") as site:
    job = site.sbatch(SCRIPT, variables=["CASE=first"], plain=CONTROL)
    site.at("model")
    if not CONTROL:
        soon(lambda: not site.jobs("-w", "n1"), 30)
    site.go("model")
    outcomes = [site.end_of(job)]
    soon(lambda: not site.jobs(), 30)
    outcomes.append(site.end_of(site.sbatch(SCRIPT, variables=["CASE=second"], plain=CONTROL)))
    results = [site.user.read(f"result.{task}").strip() for task in range(2)]
    require(
        outcomes == ["COMPLETED 0:0"] * 2 and results == ["second"] * 2,
        f"the jobs are {outcomes}, and the second has the results {results}",
    )
