from batch_site import CONTROL, HEADER, require, site_of

SCRIPT = HEADER + """set -e
readonly name=ocean
export PATH=$HOME/bin:$PATH
srun echo $name
"""

with site_of(2) as site:
    outcome = site.end_of(site.sbatch(SCRIPT, plain=CONTROL))
    require(outcome == "COMPLETED 0:0", f"the job is {outcome}, and has printed {site.user.read('out')!r}")
