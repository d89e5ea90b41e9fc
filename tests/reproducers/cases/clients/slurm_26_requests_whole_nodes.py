from batch_site import HEADER, note, require, site_of, soon

with site_of(3, hardware="CPUs=4 RealMemory=4000", settings="DefMemPerCPU=500") as site:
    for node in site.nodes:
        site.command("sbatch", "-w", node, "-n1", "-o/dev/null", "--wrap", "sleep infinity").ok()
    require(soon(lambda: len(site.jobs("-t", "running")) == 3, 20), "set-up: the other jobs do not run")
    outcome = site.end_of(site.sbatch(HEADER + "srun hostname\n"), 60)
    note(site.command("sh", "-c", "scontrol show job | grep -E 'JobId|OverSubscribe'").stdout)
    require(outcome == "COMPLETED 0:0", f"after 60 s with room on every node the job is {outcome}: {site.queue()}")
