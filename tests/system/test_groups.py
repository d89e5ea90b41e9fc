"""The ranks that began on one node go to another host together."""

import pytest

from harness.load import Load

DECLARATIONS = [["--independent-ranks"], ["--accept", "local-sharing"]]


@pytest.fixture
def hosts_with(ferry, cluster):
    """Nodes with these slots. Each has a disk of its own, which the job does not use."""
    disk = ferry.make_directory(ferry.root / "disk")
    return lambda slots: cluster(len(slots), slots=slots, private_directory=disk)


def reasons(run):
    assert run.status == 1, run
    return [move["reason"] for move in run.json()["moves"]]


@pytest.mark.parametrize("options", [[], ["--dry-run"]])
def test_part_of_a_group_moves_only_if_that_is_accepted(ferry, hosts_with, options):
    load = Load(hosts_with([2, 2]), 2, 1)
    [reason] = reasons(load.job.ferry("move", "--json", 0, "--to", "host1", *options))
    assert "with rank 1" in reason and "--accept local-sharing" in reason and "--independent-ranks" in reason
    assert load.rank_counts() == {"host0": 2}
    load.job.move([0], "host1", "--accept", "local-sharing")
    load.job.move([1], "host1")
    load.job.move([0, 1], "host0")
    load.finish()


def test_a_drain_takes_a_whole_group_to_another(ferry, hosts_with):
    load = Load(hosts_with([4, 4, 4]), 6, 0)
    load.job.drain("host1")
    assert sorted(load.rank_counts().values()) == [2, 4]
    assert "began together" not in load.finish().stderr


def test_the_user_learns_early_that_only_parting_would_fit(ferry, hosts_with):
    load = Load(hosts_with([3, 3, 3]), 6, 0)
    assert "began together on host[0-2]" in load.job.stderr
    load.job.wait_for(lambda: "began together on host[0-2]" in load.job.ferry("status").stdout, "the status")
    assert load.job.node("host1")["fits_only_if_parted"]
    for options in ["--dry-run"], []:
        refused = load.job.ferry("drain", "--json", "host1", *options)
        assert all("room for all of ranks 2-3" in reason for reason in reasons(refused))
    assert load.rank_counts() == {"host0": 2, "host1": 2, "host2": 2}
    load.job.drain("host1", "--accept", "local-sharing")
    assert load.rank_counts() == {"host0": 3, "host2": 3}
    load.finish()


@pytest.mark.parametrize("declaration", DECLARATIONS)
def test_a_job_that_is_declared_is_spread(ferry, hosts_with, declaration):
    load = Load(hosts_with([3, 3, 3]), 6, 0, *declaration)
    assert not load.job.node("host1")["fits_only_if_parted"]
    load.job.drain("host1")
    assert load.rank_counts() == {"host0": 3, "host2": 3}
    assert "began together" not in load.finish().stderr


def test_a_new_mount_on_one_node_does_not_free_a_part_of_a_group(ferry, cluster):
    hosts = cluster(3, slots=2)
    hosts.network.make_private("host2", ferry.make_directory(ferry.root / "disk"))
    load = Load(hosts, 2, 2)
    load.job.move([0], "host1")
    hosts.network.make_private("host0", ferry.make_directory(ferry.root / "unrelated"))
    [reason] = reasons(load.job.ferry("move", "--json", 0, "--to", "host2"))
    assert "first move them all to one node" in reason
    load.finish()


def test_a_group_that_is_parted_on_shared_disks_leaves_them_only_whole(ferry, cluster):
    hosts = cluster(3, slots=2)
    hosts.network.make_private("host2", ferry.make_directory(ferry.root / "disk"))
    load = Load(hosts, 2, 2)
    load.job.move([0], "host1")
    [reason] = reasons(load.job.ferry("move", "--json", 0, "--to", "host2"))
    assert "first move them all to one node" in reason
    load.job.move([1], "host1")
    load.job.move([0, 1], "host2")
    load.finish()
