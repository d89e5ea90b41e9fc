from batch_site import CONTROL, HEADER, pause, require, site_of, soon

SCRIPT = HEADER + f"""set -e
mpirun sh -c 'echo 1 >$SCRATCH/state.$$; {pause("model")}' &
{pause("look")}
srun --overlap --ntasks-per-node=1 --ntasks=2 hostname
touch $HOME/go-model
wait
"""

with site_of(3, settings="Prolog=/bin/true") as site:
    job = site.sbatch(SCRIPT, plain=CONTROL)
    site.at("model")
    if not CONTROL:
        soon(lambda: not site.jobs("-w", "n1"), 25)
    site.go("look")
    outcome = site.end_of(job, 20)
    require(outcome == "COMPLETED 0:0", f"the job is {outcome}: {site.user.read('out').splitlines()[-1:]}")
