"""A program that uses an RDMA device itself."""

from harness import program


def test_a_rank_moves_once_it_has_closed_its_device_and_then_opens_the_new_nodes(ferry, site):
    hosts = site(3)
    hosts.start_rdma()
    close, reopen = ferry.root / "close", ferry.root / "reopen"
    job = hosts.start("-n", 2, "--spares", 1, program("lab/rdma_rounds"), close, reopen)
    job.wait_for_output("got", 2)
    refused = job.wait_running().ferry("drain", "--json", "host1")
    assert refused.status == 1 and "infiniband" in refused.json()["moves"][0]["reason"]

    close.touch()
    job.wait_for_output("closed", 2)
    job.drain("host1")
    reopen.touch()
    first, second, spare = (hosts.hosts[name].address.rpartition(".")[2] for name in hosts.names)
    assert job.wait().ok().lines() == sorted([
        f"rank 0 at {first} got 11", f"rank 1 at {second} got 10", "closed", "closed",
        f"rank 0 at {first} got 21", f"rank 1 at {spare} got 20"])
