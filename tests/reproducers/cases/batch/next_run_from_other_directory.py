import time

from batch_site import CONTROL, FERRY, pause, require, site_of, soon
from pool_site import PoolSite

with site_of(3, kind=PoolSite) as site:
    leg = ("cd $SCRATCH; r=restart.$FERRY_RANK; step=0; [ ! -e $r ] || step=$(cat $r); echo $((step + 100)) >$r; "
           "echo $(cat $r) $(hostname) >$HOME/$r")
    site.start_script(f"""#!/bin/bash
set -e
ferry run {site.LINE} sh -c '{pause("first")}; {leg}'
mkdir second; cd second
ferry run {site.LINE} sh -c '{leg}'
""")
    site.at("first")
    time.sleep(2)
    if not CONTROL:
        site.user.command(FERRY, "drain", "--deadline", 60, "host1").ok()
        require(soon(lambda: site.is_released("host1"), 30), "set-up: host1 was not released")
        for directory in site.scratch, "/tmp", "/var/tmp", "/dev/shm":  # the pool makes it ready for its next user
            if not FERRY.is_relative_to(directory):
                site.network.make_private("host1", directory)
    site.go("first")
    status = site.status_of_script()
    found = [site.user.read(f"restart.{rank}").strip() for rank in range(4)]
    is_right = all(each.startswith("200") and (CONTROL or "host1" not in each) for each in found)
    is_refused = not CONTROL and status == "125" and not any("host1" in each for each in found)
    require(
        status == "0" and is_right or is_refused,
        f"the script has ended with {status}, and its ranks' last steps and hosts are {found}",
    )
