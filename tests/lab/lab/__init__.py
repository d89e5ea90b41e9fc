"""A site in a box: emulated machines with Debian's kernel, NFS, NUMA nodes and mixed CPUs.

To add a test, put it in a file tests/lab/test_TOPIC.py and its program in tests/programs/lab:

    def test_a_rank_moves_on_nfs(ferry, site):
        hosts = site(2)
        job = hosts.start("-n", 1, "--spares", 1, program("lab/NAME"), ferry.root / "stop",
                          cwd=hosts.nfs(4))
        job.wait_running().drain("host0")
        (ferry.root / "stop").touch()
        job.wait().ok()

"The lab" in CONTRIBUTING.md lists what a test can ask for.
"""

from .guest import Guest, Machine
from .pool import Lab
from .site import LabFerry, Site

__all__ = ["Guest", "Lab", "LabFerry", "Machine", "Site"]
