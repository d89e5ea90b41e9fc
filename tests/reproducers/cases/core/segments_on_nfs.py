"""A script on host0 runs two segments in a directory on NFS, and host0 is drained in the first. Prints its output."""

import os
import shlex
import shutil

from lab import Lab, LabFerry, Site

with Lab() as lab, LabFerry(lab) as ferry:
    hosts = ferry.own(Site(ferry, lab, 2))
    directory, stop = hosts.nfs(int(os.environ.get("NFS", 4))), ferry.root / "stop"
    words = [ferry.program, "run", *hosts.run_options, "-n", 1, "--spares", 1, shutil.copy("program", ferry.root), stop]
    segment = shlex.join(map(str, words))
    text = f'unset TMPDIR; echo 100 >restart; {segment}; echo "the script reads day $(cat restart)"; {segment}'
    script = ferry.spawn("sh", "-ec", text, inside=hosts.hosts["host0"].inside, cwd=directory)
    script.wait_for(lambda: "from" in script.stdout, "the first segment")
    if os.environ.get("CONTROL", "0") == "0":
        hosts.command("drain", "host0", "--stay-on", on="host0").ok()
    stop.touch()
    print(script.wait().ok().stdout, end="")
