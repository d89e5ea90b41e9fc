"""A silent node is waited for, a dead one is not, and a job that has ended stays ended."""

from harness.load import Load, give_notice, notice_options


def test_a_node_with_a_notice_may_lose_power_once_it_has_drained(ferry, cluster):
    hosts = cluster(3, slots=None)
    hosts.network.cap_links(hosts.names, "100mbit")
    load = Load(hosts, 4, 1, *notice_options(ferry, period=1))
    give_notice(ferry, "host1")
    load.job.wait_for(lambda: hosts.has_drained("host1"), "the drain")
    hosts.power_off_together(["host1"])
    load.wait_for_step(30)
    assert load.rank_counts() == {"host0": 2, "host2": 2}
    load.finish()
