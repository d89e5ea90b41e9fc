from batch_site import CONTROL, HEADER, pause, require, site_of, soon

SCRIPT = HEADER + f"""set -e
srun mkdir -p $SCRATCH/work
{pause("staged")}
second=$(scontrol show hostnames | tail -1)
srun -N1 -n1 -w $second python3 -c 'import socket; s = socket.create_server(("", 7000)); open("up", "w"); s.accept()' &
until [ -e up ]; do sleep 0.2; done
host=$(sinfo -hNo %o -n $second | head -1)
echo hello >/dev/tcp/$host/7000
wait $!
"""

with site_of(3, settings="Prolog=/bin/true") as site:
    job = site.sbatch(SCRIPT, plain=CONTROL)
    site.at("staged")
    if not CONTROL:
        soon(lambda: not site.jobs("-w", "n1"), 20)
    site.go("staged")
    outcome = site.end_of(job, 30)
    require(outcome == "COMPLETED 0:0", f"the job is {outcome}: {site.user.read('out').splitlines()[-3:]}")
