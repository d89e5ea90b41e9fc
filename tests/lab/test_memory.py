"""NUMA policies, the places of pages, and huge pages, on machines that have two nodes."""

import pytest

from harness import program, wait_until
from lab import Machine

ON_SOCKET_1 = ["numactl", "--cpunodebind", 1, "--membind", 1]


def move_once(ferry, hosts, name, wrapper=(), options=(), needs=None):
    """Returns the program's lines and the move's warning. The move must be refused until it accepts `needs`."""
    request = ferry.root / "move-request"
    job = hosts.start("-n", 1, "--spares", 1, "--bind-to", "none", *wrapper, program(f"lab/{name}"),
                      env={"MOVE_REQUEST": request})
    wait_until(lambda: request.exists() or not job.is_running(), "a request to move")
    if needs:
        assert f"--accept {needs}" in job.wait_running().ferry("move", 0, "--to", "host1").stderr
        options = [*options, "--accept", needs]
    moved = job.wait_running().ferry("move", "--json", 0, "--to", "host1", *options).ok()
    request.unlink()
    return job.wait().ok().stdout.splitlines(), moved.json()["moves"][0]["warning"]


def without_numa_balancing(hosts):
    """The kernel would move pages after the threads that use them."""
    setting = "/proc/sys/kernel/numa_balancing"
    for name in hosts.names:
        hosts.hosts[name].change(f"echo 0 >{setting}", undo=f"echo 1 >{setting}")
    return hosts


# Each line has the thread's policy, and then the policy and the share on node 1 of three arrays.
# A policy is a mode and a mask of nodes.
@pytest.mark.parametrize("wrapper, line", [
    pytest.param([], "default/0 default/0:0 default/0:100 interleave/3:50", id="first-touch"),
    pytest.param(ON_SOCKET_1, "bind/2 default/0:100 default/0:100 interleave/3:50", id="numactl")])
def test_pages_and_policies_stay_on_their_nodes(ferry, site, wrapper, line):
    assert move_once(ferry, without_numa_balancing(site(2)), "numa_placement", wrapper) == ([line, line], "")


def test_memory_follows_a_rank_to_the_other_socket(ferry, site):
    hosts = site(2)
    for name, socket in ("host0", 1), ("host1", 0):
        hosts.kill(name)
        hosts.start_agent(name, ["numactl", "--cpunodebind", socket])
    lines, warning = move_once(ferry, hosts, "numa_placement", ON_SOCKET_1)
    assert (lines[1], warning) == ("bind/1 default/0:0 default/0:0 interleave/3:50", "")


def test_a_machine_with_one_node_is_refused_unless_accepted_and_then_warns(ferry, site):
    hosts = site(Machine(), Machine(numa_nodes=1, megabytes_per_node=2048))
    lines, warning = move_once(ferry, hosts, "numa_placement", ON_SOCKET_1, needs="numa-nodes")
    assert lines[1] == "bind/1 default/0:0 default/0:0 interleave/1:0"
    assert "bind=1 is now bind=0" in warning and "interleave=0,1 is now interleave=0," in warning


def test_a_rank_is_not_bound_to_a_node_that_is_full(ferry, site):
    hosts = site(2)
    pool = "/sys/devices/system/node/node1/hugepages/hugepages-2048kB/nr_hugepages"
    hosts.hosts["host1"].change(f"echo 1024 >{pool}", undo=f"echo 0 >{pool}")
    lines, warning = move_once(ferry, hosts, "numa_placement", ON_SOCKET_1)
    assert lines[1].startswith("preferred/2 ") and "too little free memory" in warning


@pytest.fixture(params=["private", "shared"])
def move_hugetlb_pages(request):
    """ferry cannot find the end of shared ones."""
    if request.param == "private":
        return lambda ferry, hosts: move_once(ferry, hosts, "hugetlb", wrapper=["env", "ONLY_PRIVATE=1"])
    return lambda ferry, hosts: move_once(ferry, hosts, "hugetlb", options=["--accept", "deleted-mappings"])


def test_hugetlb_pages_are_kept(ferry, site, move_hugetlb_pages):
    assert move_hugetlb_pages(ferry, site(2, huge_pages=4)) == (["2048 2048 2048"], "")


def test_an_empty_pool_of_hugetlb_pages_warns(ferry, site, move_hugetlb_pages):
    lines, warning = move_hugetlb_pages(ferry, site(2, huge_pages=[4, 0]))
    assert lines == ["4 4 4"] and "8192 KiB of its memory lost hugetlb pages" in warning


def add_swap(hosts, size):
    hosts.hosts["host0"].change(
        f"modprobe zram; echo {size} >/sys/block/zram0/disksize; mkswap /dev/zram0; swapon /dev/zram0",
        undo="swapoff /dev/zram0; echo 1 >/sys/block/zram0/reset")


def test_pages_of_zeros_and_pages_in_swap(ferry, site):
    hosts = site(2)
    add_swap(hosts, "8M")
    move_once(ferry, hosts, "absent_pages")


def test_the_forecast_of_a_drain_counts_pages_in_swap(ferry, site):
    script = f"""if True:
        import mmap, os, time
        from mpi4py import MPI
        MADV_PAGEOUT = 21
        memory = mmap.mmap(-1, 64 << 20, flags=mmap.MAP_PRIVATE)
        for _ in range(64):
            memory.write(b"x" * (1 << 20))
            memory.madvise(MADV_PAGEOUT)
        while not os.path.exists("{ferry.root}/stop"):
            time.sleep(0.1)"""
    hosts = site(2)
    add_swap(hosts, "128M")
    job = hosts.start("-n", 1, "--spares", 1, "/usr/bin/python3", "-c", script).wait_running()
    job.wait_for(lambda: job.status()["nodes"][0]["drain_bytes"] > 48 << 20, "the forecast")
    (ferry.root / "stop").touch()
    job.wait().ok()


@pytest.mark.short
def test_a_huge_page_that_smaps_does_not_count_is_moved(ferry, site):
    move_once(ferry, site(2), "inaccessible_huge_page")
