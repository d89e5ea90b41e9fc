"""Nothing is written on a host at the path where ranks see their FERRY_SCRATCH. Only root could."""

import pytest

from harness import program
from harness.paths import SCRATCH_MOUNT

pytestmark = pytest.mark.privileged


def hosts_with_private_parent(cluster):
    nodes = cluster(2, private_directory=SCRATCH_MOUNT.parent)
    return nodes, [nodes.network.hosts[name] for name in nodes.names]


def test_a_rank_that_makes_its_tmpdir_again_leaves_none_where_it_moves(ferry, cluster):
    nodes, hosts = hosts_with_private_parent(cluster)
    script = ('mkdir $FERRY_SCRATCH $FERRY_SCRATCH/ $FERRY_SCRATCH/.; mkdir -p $FERRY_SCRATCH/a/b made; mv made $FERRY_SCRATCH; '
              f'cd $FERRY_SCRATCH/a; exec 7>b/log 8<$FERRY_SCRATCH {program("launch/ends")} never')
    job = nodes.start("-n", 1, "--spares", 1, "sh", "-c", script).wait_running()
    job.drain("host0")
    assert [host.shell(f"ls -A {SCRATCH_MOUNT.parent}") for host in hosts] == ["", ""]
    job.ferry("stop").ok()
    job.wait()


def test_a_native_rank_writes_no_notes_into_a_directory_of_that_name(cluster):
    nodes, hosts = hosts_with_private_parent(cluster)
    hosts[0].shell(f"mkdir {SCRATCH_MOUNT}")
    nodes.start("--native", "-n", 1, "--spares", 1, "sh", "-c", "echo >$FERRY_SCRATCH/log").wait().ok()
    assert hosts[0].shell(f"ls -A {SCRATCH_MOUNT}") == ""
