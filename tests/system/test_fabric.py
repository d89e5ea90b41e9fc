"""Links between nodes on libfabric. tests/programs/fabric has the provider `strict`."""

import pytest

from faults.waves import LEAVING, WAVES, Group
from harness import BUILD, example
from harness.other_mpis import PACKAGES, OtherMpi
from harness.trial import Trial

WARNING = "falls back from RDMA to TCP"
LIBRARY = "/usr/lib/x86_64-linux-gnu/libfabric.so.1"
PROVIDERS = ["strict", "tcp;ofi_rxm", "udp;ofi_rxd"]
# Messages from a part of one packet to several rings.
SIZES = ["--min-size", 8, "--max-size", "20K", "--large", "600K", "--large-every", 40]


def choose(ferry, provider):
    ferry.environment.update(FERRY_FABRIC_PROVIDER=provider, FI_PROVIDER_PATH=str(BUILD / "tests/programs/fabric"),
                             FI_TCP_IFACE="lo", FI_UDP_IFACE="lo", STRICT_FAULT=str(ferry.root / "fault"))


def start(ferry, provider, link="fabric", mpi=None, layout="-n 3 --local 3 --spares 1"):
    choose(ferry, provider)
    return Trial(ferry, f"{layout} --link {link}", settings=SIZES, mpi=mpi)


def wait_for_ports(trial, *ports):
    trial.job.wait_for(lambda: tuple(rank["rdma_port"] for rank in trial.job.status()["ranks"]) == ports,
                       f"the ports {ports}")
    trial.wait_for_progress()


def drain(trial, node, method="stop-and-copy"):
    moves = trial.job.drain(node, "--method", method)["moves"]
    assert {move["outcome"] for move in moves} == {"committed"}, moves
    trial.job.ferry("undrain", node).ok()


def finish(trial):
    """Returns the warnings of a fallback."""
    assert trial.finish() > 0
    return [line for line in trial.job.stderr.splitlines() if WARNING in line]


@pytest.mark.parametrize("provider", PROVIDERS, ids=["strict", "tcp", "udp"])
@pytest.mark.parametrize("mpi", ["openmpi4", *PACKAGES])
def test_a_job_drains_with_the_right_bits(ferry, mpi, provider):
    trial = start(ferry, provider, mpi=OtherMpi(ferry, mpi) if mpi in PACKAGES else None)
    for node, method in ("local0", "pre-copy"), ("local1", "stop-and-copy"):
        wait_for_ports(trial, *[provider] * 3)
        drain(trial, node, method)
    wait_for_ports(trial, *[provider] * 3)
    assert finish(trial) == []


@pytest.mark.parametrize("fault", ["drop", "refuse", "reject", "fail", "break"])
def test_a_fault_of_the_fabric_costs_one_warning_and_no_message(ferry, fault):
    trial = start(ferry, "strict", layout="-n 2 --local 3 --spares 1")
    wait_for_ports(trial, "strict", "strict")
    (ferry.root / "fault").write_text(fault)
    trial.job.wait_for(lambda: WARNING in trial.job.stderr, "the warning")
    trial.wait_for_progress()
    drain(trial, "local0")
    trial.wait_for_progress()
    assert len(finish(trial)) == 1


def test_a_new_endpoint_is_not_taken_for_the_dead_one_of_its_name(ferry):
    (ferry.root / "fault").write_text("reuse")
    trial = start(ferry, "strict", layout="-n 2 --local 3 --spares 1")
    wait_for_ports(trial, "strict", "strict")
    drain(trial, "local0")
    trial.wait_for_progress()
    assert finish(trial) == []


def test_a_rank_takes_tcp_where_the_library_is_missing_and_the_fabric_again_where_it_is_not(ferry):
    library = ferry.root / "libfabric.so.1"
    library.symlink_to(LIBRARY)
    ferry.environment["FERRY_FABRIC_LIBRARY"] = str(library)
    trial = start(ferry, "tcp;ofi_rxm", link="auto", layout="-n 2 --local 3 --spares 1")
    wait_for_ports(trial, "tcp;ofi_rxm", "tcp;ofi_rxm")
    library.unlink()
    drain(trial, "local0")
    trial.job.wait_for(lambda: WARNING in trial.job.stderr, "the warning")
    wait_for_ports(trial, "", "tcp;ofi_rxm")
    library.symlink_to(LIBRARY)
    drain(trial, "local2")
    wait_for_ports(trial, "tcp;ofi_rxm", "tcp;ofi_rxm")
    [warning] = finish(trial)
    assert "FERRY_FABRIC_LIBRARY" in warning


def test_a_group_with_local_files_moves_with_one_commit_and_no_gate(ferry, stage):
    ferry.environment["FERRY_FABRIC_PROVIDER"] = "tcp;ofi_rxm"
    group = Group(ferry, stage)
    drained = group.scene.command("drain", "host1", "--to", "host2", *WAVES).ok()
    assert "no waves: the job's links use libfabric" in drained.stderr
    assert sorted(move["rank"] for move in drained.json()["moves"] if move["outcome"] == "committed") == list(LEAVING)
    assert "the gate holds" not in group.scene.log_of("host1") + group.scene.log_of("host2")
    group.finish()
    assert WARNING not in group.scene.job.stderr


def test_ranks_with_different_providers_agree_on_tcp_at_once(ferry):
    choose(ferry, "strict")
    wrapper = "sh", "-c", '[ $FERRY_RANK = 0 ] || export FERRY_FABRIC_PROVIDER="udp;ofi_rxd"; exec "$@"', "sh"
    trial = Trial(ferry, "-n 2 --local 2 --link fabric", wrapper=wrapper)
    wait_for_ports(trial, "strict", "udp;ofi_rxd")
    assert finish(trial) == []


@pytest.mark.parametrize("provider, reason", [("psm3", "aborts the process"), ("strict", "not known to be safe"),
                                              ("udp;ofi_rxd", "not known to be safe")])
def test_auto_takes_tcp_in_place_of_a_provider_that_is_not_known_to_be_safe(ferry, provider, reason):
    trial = start(ferry, provider, link="auto", layout="-n 2 --local 2")
    trial.job.wait_for(lambda: WARNING in trial.job.stderr, "the warning")
    wait_for_ports(trial, "", "")
    [warning] = finish(trial)
    assert reason in warning


@pytest.mark.parametrize("provider, reason", [("psm3", "aborts the process"), ("^tcp", "must name one provider"),
                                              ("absent", "offers no provider absent")])
def test_a_job_that_requires_the_fabric_does_not_start_without_it(ferry, provider, reason):
    choose(ferry, provider)
    run = ferry.run("--local", 2, "-n", 2, "--link", "fabric", "echo", "started")
    assert run.status != 0 and run.stdout == "" and "--link fabric needs" in run.stderr and reason in run.stderr


def test_the_library_leaves_no_file_mapped_and_takes_no_signal(ferry):
    def look(link):
        job = ferry.start("-n", 2, "--local", 2, "--link", link, example("traffic"), "--rate", 100, "--progress", 1,
                          "--until", link)
        job.wait_for_output("step 2 ")
        rank = job.wait_running().rank(0)
        files = ferry.execute("awk", "$6 ~ /[.]so/ {print $6}", f"/proc/{rank['pid']}/maps").ok().stdout
        signals = ferry.execute("grep", "SigCgt", f"/proc/{rank['pid']}/status").ok().stdout
        (ferry.directory / link).touch()
        job.wait().ok()
        return set(files.split()), signals

    without = look("tcp")
    for provider in "tcp;ofi_rxm", "strict":
        choose(ferry, provider)
        assert look("fabric") == without
        (ferry.directory / "fabric").unlink()


def test_ferry_check_tries_the_named_provider(ferry):
    choose(ferry, "strict")
    assert "strict carried 1 MiB each way" in ferry.command("check").stdout
    (ferry.root / "fault").write_text("fail")
    assert "a link on strict failed" in ferry.command("check").stdout
