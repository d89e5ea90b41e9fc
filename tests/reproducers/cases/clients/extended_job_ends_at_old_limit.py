from accounted_site import AccountedSite
from batch_site import CONTROL, HEADER, require, site_of, soon

MODEL = """import os, socket, time
steering = socket.create_server(("", 0))  # a listening port cannot move
open("at-" + os.environ["SLURM_PROCID"], "w")
while not os.path.exists("stop"):
    time.sleep(0.2)
"""

with site_of(3, kind=AccountedSite, settings="KillWait=3") as site:
    site.user.write("model.py", MODEL)
    job = site.sbatch(HEADER + "srun python3 model.py\n", "--time=1", plain=CONTROL)
    site.at("3")
    extend = "scontrol", "update", f"JobId={job}", "TimeLimit=60"
    require(soon(lambda: site.command(*extend).status == 0, 30), "set-up: Slurm does not extend the job")
    site.end_of(job, 130)  # Slurm looks at time limits every 30 s
    (site.user.home / "stop").touch()
    outcome = site.end_of(job, 30)
    require(outcome == "COMPLETED 0:0", f"the job is {outcome}, with most of its hour left")
