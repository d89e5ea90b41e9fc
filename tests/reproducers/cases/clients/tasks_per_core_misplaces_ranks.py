from batch_site import CONTROL, require, site_of

SCRIPT = "#!/bin/bash\n#SBATCH --output=out\nsrun sh -c 'echo $SLURMD_NODENAME >node.$SLURM_PROCID'\n"

with site_of(
    2, hardware="Sockets=1 CoresPerSocket=4 ThreadsPerCore=2", settings="SelectTypeParameters=CR_Core"
) as site:
    outcome = site.end_of(site.sbatch(SCRIPT, "--nodes=2", "--ntasks=4", "--ntasks-per-core=1", plain=CONTROL), 60)
    nodes = [site.user.read(f"node.{rank}").strip() for rank in range(4)]
    require(
        outcome == "COMPLETED 0:0" and nodes == ["n0", "n0", "n0", "n1"],
        f"the job is {outcome}, and its tasks ran on {nodes}",
    )
