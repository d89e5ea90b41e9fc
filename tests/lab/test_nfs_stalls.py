"""A file server that stands still costs time, and never the job.

CONTROL=1 leaves out the drain.
--node-timeout is short only to keep the tests short.
"""

import time

from harness import FERRY, HoldPoints
from test_nfs_data_safety import CONTROL, scripted

LAYOUT = "-n", 2, "--spares", 1, "--node-timeout", 15


def stall(hosts):
    hosts.hosts["head"].change(
        "nft 'add table ip stall; add chain ip stall in { type filter hook input priority 0; };"
        " add rule ip stall in tcp dport 2049 drop'", undo="nft flush ruleset")


def heal_later(hosts):
    time.sleep(40)
    hosts.hosts["head"].shell("nft flush ruleset")


def test_a_stall_in_the_commit_of_a_rank_with_a_lock(ferry, site):
    """HDF5 and NetCDF-4 hold such a lock on every file that they write."""
    holds = HoldPoints(ferry)
    hosts = site(3, agent_env=holds.environment)
    ranks = scripted(ferry, hosts, hosts.nfs(4), *LAYOUT)
    ranks.must(1, "file = open('out', 'wb', 0); fcntl.flock(file, fcntl.LOCK_EX)")
    if not CONTROL:
        holds.arm("destination.commit")
        ferry.spawn(FERRY, "drain", "host1")
        holds.wait("destination.commit")
    stall(hosts)
    if not CONTROL:
        holds.release("destination.commit")
    heal_later(hosts)
    ranks.must(1, "file.close()")
    ranks.finish()


def test_a_drain_while_the_server_of_tmpdir_stalls(ferry, site):
    hosts = site(3, agent_env={"TMPDIR": "/ferry-lab/nfs4-0"})
    ranks = scripted(ferry, hosts, hosts.nfs(4, "actimeo=3"), *LAYOUT)
    stall(hosts)
    time.sleep(4)
    if not CONTROL:
        ferry.spawn(FERRY, "drain", "host1")
    heal_later(hosts)
    ranks.must(1, "pass")
    ranks.finish()
