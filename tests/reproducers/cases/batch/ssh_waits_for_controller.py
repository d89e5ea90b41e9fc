import os
import signal

from batch_site import CONTROL, HEADER, pause, require, site_of, soon

# With -G, ssh only prints where it would connect.
SCRIPT = HEADER + f"""srun true
{pause("login")}
ssh -T -G -F /dev/null n1 >settings; echo $? >status
"""

with site_of(2) as site:
    site.sbatch(SCRIPT, plain=CONTROL)
    site.at("login")
    os.kill(site.controller.pid, signal.SIGSTOP)
    site.go("login")
    status = soon(lambda: site.user.read("status").strip(), 60)
    os.kill(site.controller.pid, signal.SIGCONT)
    require(status == "0", f"ssh has exited {status}" if status else "ssh has not started within 60 s")
