"""No failure of RDMA hangs a job. CONTROL=1 runs the same jobs with --link tcp.

In about one job in seven a card acknowledges writes that never arrive, so the test starts 16.
"""

import os

from harness import example

LINK = "tcp" if os.environ.get("CONTROL", "0") != "0" else "auto"


def test_cards_with_the_same_address_take_tcp(site):
    """Each node's card is on a private network, as to its own storage, and has the same address."""
    hosts = site(2)
    hosts.start_rdma()
    for name in hosts.names:
        hosts.hosts[name].shell("ip address flush dev roce scope global; ip address add 10.202.0.77/24 dev roce")
    for _ in range(16):
        hosts.start("--link", LINK, "--interface", "eth0", "-n", 2, example("traffic"), "--steps", 5).wait().ok()
