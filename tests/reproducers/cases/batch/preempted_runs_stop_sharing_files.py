from batch_site import CONTROL, HEADER, pause, require, site_of, soon

SCRIPT = HEADER + f"""set -e
step='srun --overlap --nodes=2 --ntasks=2 --ntasks-per-node=1'
$step sh -c 'echo old >$SCRATCH/field; {pause("model")}; echo new >$SCRATCH/field
  touch written.$SLURM_PROCID; {pause("end")}' &
$step sh -c '{pause("analysis")}; cat $SCRATCH/field >result.$SLURM_PROCID'
touch go-end
wait $!
"""

with site_of(3) as site:
    job = site.sbatch(SCRIPT, "--nodelist=n[0-1]")
    site.at("model")
    site.at("analysis")
    if not CONTROL:
        site.preempt("n1")
    site.go("model")
    require(soon(lambda: len(list(site.user.home.glob("written.*"))) == 2, 20), "set-up: the model has not written")
    site.go("analysis")
    outcome = site.end_of(job, 30)
    results = [site.user.read(f"result.{rank}").strip() for rank in range(2)]
    is_loud = not CONTROL and outcome.startswith(("FAILED", "CANCELLED"))
    require(is_loud or results == ["new"] * 2, f"the job is {outcome}, and has read {results}")
