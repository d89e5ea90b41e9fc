from batch_site import CONTROL, FERRY, HEADER, Site, note, pause, require, site_of

SCRIPT = (
    HEADER
    + f"""
ferry run -n 4 --spares 1 sh -c 'echo 100 >/tmp/restart.$FERRY_RANK
{pause("run")}; cat /tmp/restart.$FERRY_RANK >>seen'
"""
)


class PrivateTmpSite(Site):
    def edit_settings(self, text):
        disk = self.scratch
        if CONTROL:
            disk = self.ferry.make_directory(self._directory / "disk")
            for host in self.network.hosts.values():
                host.shell(f"mount -t tmpfs -o mode=755 disk {disk}")
        (self._directory / "job_container.conf").write_text(f"AutoBasePath=true\nBasePath={disk}/slurm\n")
        return text + "\nJobContainerType=job_container/tmpfs\nPrologFlags=Contain\n"


with site_of(3, kind=PrivateTmpSite) as site:
    job = site.sbatch(SCRIPT, "--nodes=3", plain=True)
    site.at("run", 30)
    note("the dry run exits", site.user.command(FERRY, "drain", "n1", "--stay-on", "--dry-run").status)
    drain = site.user.command(FERRY, "drain", "n1", "--stay-on")
    site.go("run")
    outcome = site.end_of(job, 30)
    require(drain.status == 0, f"the drain exits {drain.status}: {drain.stderr}")
    require(outcome == "COMPLETED 0:0" and site.user.read("seen").split() == ["100"] * 4, f"the job is {outcome}")
