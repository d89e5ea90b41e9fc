from batch_site import CONTROL, HEADER, Site, pause, require, site_of, soon


class ExclusiveSite(Site):
    @staticmethod
    def edit_settings(text):
        return text.replace("Default=YES", "Default=YES OverSubscribe=EXCLUSIVE")


with site_of(3, kind=ExclusiveSite, grace=20, settings="KillWait=3") as site:
    job = site.sbatch(HEADER + f"srun sh -c '{pause('model')}'\n", plain=CONTROL)
    site.at("model")
    owner = site.preempt("n1", waits=False)
    has_node = soon(lambda: owner in site.jobs("-t", "running"), 80)
    require(has_node, f"a minute after the grace time n1 is {site.state_of('n1')}, and the queue is: {site.queue()}")
