"""Which networks messages and state take, where nodes have several. Names lead to eth0."""

import os
import subprocess
import sys

import pytest

from faults.scene import LIGHT_TRAFFIC
from harness import SOURCE, Trial, wait_until

FAST_PORT = SOURCE / "tests/system/harness/fast_port.py"
STATE_BYTES = 40e6
MESSAGE_BYTES = 2e6  # far more than the control messages and the output of a test
# With a cap, every stream has time to take its share.
DRAIN = "drain", "host1", "--method", "stop-and-copy", "--json", "--bandwidth"


@pytest.fixture
def hosts(cluster):
    return cluster(3)


def start(hosts, *options):
    """Rank 1 runs on host1, and host2 is the spare."""
    return Trial(hosts.ferry, " ".join(["-n 2 --spares 1", *options]), start=hosts.start,
                 settings=[*LIGHT_TRAFFIC, "--state", int(STATE_BYTES), "--rewrite", 0.001],
                 timing=["--rate", "2K"])


def drain(hosts, rate="200MB/s"):
    return [move["outcome"] for move in hosts.command(*DRAIN, rate).ok().json()["moves"]]


def in_use(hosts, name):
    node = next(node for node in hosts.command("status", "--json").ok().json()["nodes"]
                if node["name"] == name)
    return node["message_interfaces"], node["state_interfaces"]


def expect_in_use(hosts, name, messages, state):
    wait_until(lambda: in_use(hosts, name) == (messages, state), f"{name} to report {state}")


def expect_messages(hosts, name, interface, not_on):
    received = hosts.network.bytes_received
    before = received(name, interface), received(name, not_on)
    wait_until(lambda: received(name, interface) > before[0] + MESSAGE_BYTES, "messages to flow")
    assert received(name, not_on) < before[1] + MESSAGE_BYTES / 4


def make_fast(hosts, megabits):
    """Puts eth1 into a bridge ib0, which takes its address and reports that speed."""
    if not os.access("/dev/net/tun", os.W_OK):
        pytest.skip("the kernel offers no /dev/net/tun")
    for name in hosts.names:
        port = hosts.ferry.own(subprocess.Popen(
            [*hosts.network.inside(name), sys.executable, FAST_PORT, "tap0", str(megabits)],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert port.stdout.readline()
        address = hosts.network.addresses[name].replace("10.200.", "10.201.")
        hosts.network.hosts[name].shell(
            "ip link add ib0 up type bridge; ip link set tap0 master ib0 up\n"
            f"ip address flush eth1; ip link set eth1 master ib0; ip address add {address}/16 dev ib0")


def test_messages_and_state_take_the_fastest_network(hosts):
    hosts.network.add_network(1)
    make_fast(hosts, 100_000)
    trial = start(hosts)
    expect_messages(hosts, "host1", "ib0", not_on="eth0")
    assert drain(hosts) == ["committed"]
    assert hosts.network.bytes_received("host2", "eth0") < STATE_BYTES / 20
    expect_messages(hosts, "host2", "ib0", not_on="eth0")
    line = "networks of host[0-2]: messages on ib0, state on ib0\n"
    wait_until(lambda: line in hosts.command("status").ok().stdout, "the status to name ib0")
    trial.finish()


def test_the_state_is_striped_over_equal_networks(hosts):
    hosts.network.add_network(1)
    trial = start(hosts)
    expect_messages(hosts, "host1", "eth0", not_on="eth1")
    assert drain(hosts, "50MB/s") == ["committed"]
    for interface in ("eth0", "eth1"):
        assert hosts.network.bytes_received("host2", interface) > STATE_BYTES / 5
    expect_in_use(hosts, "host1", ["eth0"], ["eth0", "eth1"])
    trial.finish()


@pytest.mark.parametrize("option", ["eth1,eth2", "10.201.0.0/16,10.202.0.0/24"])
def test_only_the_named_networks_are_used(hosts, option):
    for number in (1, 2, 3):
        hosts.network.add_network(number)
    trial = start(hosts, "--interface", option)
    expect_messages(hosts, "host1", "eth1", not_on="eth0")
    assert drain(hosts, "50MB/s") == ["committed"]
    used = [hosts.network.bytes_received("host2", f"eth{number}") > STATE_BYTES / 10
            for number in range(4)]
    assert used == [False, True, True, False]
    trial.finish()


def test_a_node_without_the_named_interface_refuses_the_job(hosts):
    hosts.network.add_network(1, ["host0", "host1"])
    run = hosts.start("-n", 2, "--interface", "eth1", "true").wait()
    assert run.status == 125
    assert "node host2" in run.stderr and "matches eth1, and has [eth0 at 10.200.0.3]" in run.stderr
    run = hosts.start("-n", 2, "--interface", "10.0.0.0/33", "true").wait()
    assert run.status == 2 and "found '10.0.0.0/33'" in run.stderr


@pytest.mark.parametrize("spare", ["lacks it", "is on another switch", "has a node's address"])
def test_a_network_that_does_not_join_all_nodes_serves_those_that_it_joins(hosts, spare):
    hosts.network.add_network(1, ["host0", "host1"])
    if spare != "lacks it":
        hosts.network.add_network(1, ["host2"])
    if spare == "has a node's address":
        hosts.network.hosts["host2"].shell(
            "ip address flush eth1; ip address add 10.201.0.1/16 dev eth1")
    trial = start(hosts)
    expect_in_use(hosts, "host0", ["eth0"], ["eth0", "eth1"])
    assert drain(hosts) == ["committed"]
    assert hosts.network.bytes_received("host2", "eth0") > STATE_BYTES
    trial.wait_for_progress()
    trial.finish()


@pytest.mark.parametrize("options", [[], ["--interface", "eth1"]], ids=["striped", "named"])
def test_a_network_fails_in_mid_move(hosts, options):
    hosts.network.add_network(1)
    trial = start(hosts, *options)
    command = trial.begin(*DRAIN, "10MB/s")
    wait_until(lambda: "; copy begins" in (hosts.ferry.home / "logs/host1.log").read_text(), "the freeze")
    enough = hosts.network.bytes_received("host2", "eth1") + 2e6  # probes have gone before
    wait_until(lambda: hosts.network.bytes_received("host2", "eth1") > enough, "the copy to begin")
    hosts.network.cut_network(1)
    first, second = command.wait().ok().json()["moves"]
    assert (first["outcome"], first["reason"]) == ("aborted", "the network of eth1 has failed")
    assert (second["outcome"], second["to"]) == ("committed", "host2")
    trial.wait_for_progress()
    trial.job.wait_for(lambda: "host1 cannot connect to host2 by eth1, and uses eth0" in trial.job.stderr,
                       "the warning")
    trial.finish()


def test_links_leave_an_interface_that_goes_down(hosts):
    hosts.network.add_network(1)
    trial = start(hosts, "--interface", "eth1")
    expect_messages(hosts, "host1", "eth1", not_on="eth0")
    hosts.network.hosts["host1"].shell("ip link set eth1 down")
    expect_messages(hosts, "host1", "eth0", not_on="eth1")
    assert drain(hosts) == ["committed"]
    trial.wait_for_progress()
    trial.finish()
