from batch_site import CONTROL, HEADER, require, site_of, soon

MODEL = """import os, pathlib, signal, sys, time
rank = os.environ["SLURM_PROCID"]
restart = pathlib.Path(os.environ["SCRATCH"], "restart." + rank)
if restart.exists():
    pathlib.Path("began." + rank).write_text(restart.read_text())
    sys.exit()
restart.write_text("old")
def save(*_):
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    time.sleep(23)
    restart.write_text("new")
    sys.exit()
signal.signal(signal.SIGTERM, save)
open("at-" + rank, "w")
while True:
    time.sleep(0.2)
"""
SCRIPT = HEADER + "srun python3 model.py\n"

with site_of(2) as site:
    site.user.write("model.py", MODEL)
    job = site.sbatch(SCRIPT, plain=CONTROL)
    for rank in range(4):
        site.at(str(rank))
    site.command("scancel", job).ok()
    require(soon(lambda: not site.jobs(), 100), "set-up: the cancelled job does not end")
    outcome = site.end_of(site.sbatch(SCRIPT, plain=CONTROL))
    began = [site.user.read(f"began.{rank}") for rank in range(4)]
    require(outcome == "COMPLETED 0:0" and began == ["new"] * 4, f"the next job is {outcome}, and began with {began}")
