from batch_site import CONTROL, HEADER, pause, require, site_of

# With -G, ssh only prints where it would connect.
SCRIPT = HEADER + f"""srun true
{pause("login")}
srun true
ssh -T -G -F /dev/null n1.archive.invalid | sed -n 's/^hostname //p' >host
"""

with site_of(3) as site:
    job = site.sbatch(SCRIPT, plain=CONTROL)
    site.at("login")
    CONTROL or site.preempt("n1")
    site.go("login")
    outcome = site.end_of(job)
    host = site.user.read("host").strip()
    require((outcome, host) == ("COMPLETED 0:0", "n1.archive.invalid"), f"the job is {outcome}, and ssh goes to {host}")
