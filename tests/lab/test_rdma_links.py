"""ferry's own RDMA links, on Soft-RoCE."""

import itertools
import json
import re
import time

import pytest

from checker.ranks import Ranks
from checker.record import Record
from harness import BUILD, SOURCE, Ferry, program
from harness.hold_points import HoldPoints
from harness.other_mpis import PACKAGES
from recorder import programs
from recorder.driver import tail

WARNING = "falls back from RDMA to TCP"
TCP_APART = ["--interface", "eth0"]  # from the RDMA device's interface


class Audit:
    """The program of tests/promises, whose ranks write down every message that they send and get."""

    SEED, FEATURES = 19, "sparse,churn,threads,windows,ledgers,loud"

    def __init__(self, ferry, hosts, *options, ranks=2, mpi=""):
        self.hosts, self.ranks, self.built, self.records = hosts, ranks, ferry.root / "built", ferry.root / "records"
        for name in {mpi or "openmpi4", "openmpi4"}:
            programs.build(name, self.built, mpis=BUILD / "mpis")
        self.job = hosts.start("--accept", "local-sharing", "-n", ranks, *options, *self.program(mpi or "openmpi4", "."))
        self.job.wait_running()
        self.homes = [rank["node"] for rank in self.job.status()["ranks"]]
        self.take_steps(0)

    def program(self, mpi, records, *more):
        return [*programs.command(mpi, "c", self.built), f"seed={self.SEED}", f"with={self.FEATURES}",
                f"records={records}", *more]

    def step(self):
        latest = dict(re.findall(r"^@(\d+) \d+ (\d+) ", self.job.stdout, re.M))
        return min(int(latest.get(str(rank), -1)) for rank in range(self.ranks))

    def take_steps(self, count=2):
        due = max(self.step(), 0) + count + 1
        self.job.wait_for(lambda: self.step() >= due, f"step {due}")

    def ports(self):
        return [rank["rdma_port"] for rank in self.job.status()["ranks"]]

    def wait_for_ports(self, *names):
        """Each rank has opened the device of that node, or none."""
        due = [name and f"rxe_{name}:1" for name in names]
        self.job.wait_for(lambda: self.ports() == due, f"the ports {due}")

    def uses_rdma(self, name):
        """Whether steps make that node's device send."""
        before = self.hosts.rdma_packets(name)
        self.take_steps()
        return self.hosts.rdma_packets(name) > before

    def drain(self, name, *options):
        moves = self.job.drain(name, *options)["moves"]
        self.job.ferry("undrain", name).ok()
        return moves

    def finish(self):
        """Holds the record against the promises, and the output against an undisturbed run's.
        Returns the warnings of a fallback."""
        self.hosts.shell(self.job.rank(0)["node"], "touch stop")
        run, reference = self.job.wait().ok(), self.records / "reference"
        (reference / "tmp").mkdir(parents=True)
        for rank, home in enumerate(self.homes):
            for name in f"log.{rank}", f"beat.{rank}":
                (self.records / name).write_text(self.hosts.shell(home, f"cat {name}"))
        steps = tail(self.records / "log.0")[-1].removeprefix("Z ")
        undisturbed = self.program("openmpi4", reference, f"steps={steps}")
        assert programs.run_under_mpirun(undisturbed, self.ranks, reference).returncode == 0
        plan = dict(seed=self.SEED, ranks=self.ranks, mpi="", homes=[None] * self.ranks, caching=False, slurm=None,
                    input=None, load={"mb": 1})
        launcher = dict(kind="launcher", number=0, time=0, end=time.time(), status=run.status)
        for name, text in [("plan.json", json.dumps(plan)), ("driver.jsonl", json.dumps(launcher) + "\n"),
                           ("stdout.0", run.stdout), ("stderr.0", run.stderr)]:
            (self.records / name).write_text(text)
        checker = Ranks(Record(self.records))
        assert checker.broken == {} and checker.made[1] > 0 and checker.made[2] > 0
        print(dict(checker.made))
        return [line for line in run.stderr.splitlines() if WARNING in line]


@pytest.mark.parametrize("mpi", ["", *PACKAGES], ids=["openmpi4", *PACKAGES])
def test_every_mpi_keeps_its_messages_under_continuous_drains(ferry, site, mpi):
    hosts = site(3)
    hosts.start_rdma()
    audit = Audit(ferry, hosts, "--link", "rdma", "--spares", 1, ranks=3, mpi=mpi)
    methods = itertools.cycle(["stop-and-copy", "pre-copy"])
    for name in hosts.names * 2:
        moves = audit.drain(name, "--method", next(methods))
        assert {move["outcome"] for move in moves} == {"committed"}, [move["reason"] for move in moves]
        nodes = [rank["node"] for rank in audit.job.status()["ranks"]]
        audit.wait_for_ports(*nodes)
        assert all(audit.uses_rdma(node) for node in set(nodes))
    assert audit.finish() == []


def test_a_port_that_goes_down_costs_one_warning_and_is_used_again_when_it_is_back(ferry, site):
    hosts = site(2)
    hosts.start_rdma()
    audit = Audit(ferry, hosts, *TCP_APART, ranks=3)
    audit.wait_for_ports("host0", "host0", "host1")
    hosts.hosts["host1"].shell("ip link set roce down")
    audit.wait_for_ports("host0", "host0", "")
    audit.take_steps()
    assert not audit.uses_rdma("host0")

    hosts.hosts["host1"].shell("ip link set roce up")
    audit.wait_for_ports("host0", "host0", "host1")
    assert audit.uses_rdma("host1")
    [warning] = audit.finish()
    assert "host1" in warning and "rxe_host1:1" in warning


def test_a_fabric_that_starts_to_drop_packets_costs_one_warning(ferry, site):
    hosts = site(3)
    hosts.start_rdma()
    audit = Audit(ferry, hosts, *TCP_APART, "--spares", 1, ranks=3)
    assert audit.uses_rdma("host1")
    hosts.hosts["host1"].shell("tc qdisc add dev roce root netem loss 100%")
    audit.job.wait_for(lambda: WARNING in audit.job.stderr, "the warning")
    audit.take_steps()
    assert not audit.uses_rdma("host0")

    audit.drain("host1")
    audit.wait_for_ports("host0", "host0", "host2")
    assert audit.uses_rdma("host0")
    [warning] = audit.finish()
    assert "retry counter exceeded" in warning


def test_ranks_move_between_nodes_with_a_device_and_one_without_even_the_library(ferry, site):
    hosts = site(3)
    hosts.start_rdma("host0", "host1")
    hosts.hosts["host2"].change(
        "cd /usr/lib/x86_64-linux-gnu; mkdir /hidden; cp -a libibverbs* /hidden; rm -r libibverbs*",
        undo="cp -a /hidden/* /usr/lib/x86_64-linux-gnu; rm -r /hidden")
    refused = hosts.start("--link", "rdma", "-n", 3, "true").wait()
    assert refused.status == 125 and "host2: --link rdma needs" in refused.stderr

    audit = Audit(ferry, hosts, ranks=3)
    audit.wait_for_ports("host0", "host1", "")
    assert audit.uses_rdma("host0")
    audit.job.move([1], "host2")
    audit.take_steps()
    assert not audit.uses_rdma("host0")
    audit.job.move([2], "host1")
    audit.wait_for_ports("host0", "", "host1")
    assert audit.uses_rdma("host0")
    assert audit.finish() == []


def test_link_tcp_leaves_the_device_alone(ferry, site):
    hosts = site(2)
    hosts.start_rdma()
    hosts.start("--link", "tcp", "-n", 2, program("lab/message_cost"), 10).wait().ok()
    assert hosts.rdma_packets("host0") == 0


def test_a_low_limit_on_pinned_memory_is_named(ferry, site):
    hosts = site(2)
    hosts.start_rdma()
    limited = ["prlimit", f"--memlock={64 << 10}"]
    advice = "a rank may pin 40960 KiB, and `ulimit -l` is 64"
    run = hosts.start("-n", 2, *limited, program("lab/message_cost"), 10).wait().ok()
    assert run.stderr.count(WARNING) == 1 and advice in run.stderr
    check = ferry.execute(*limited, ferry.program, "check", inside=hosts.hosts["host0"].inside).ok()
    assert re.search(f"WARN rdma .*{advice}", check.stdout)


@pytest.mark.short
def test_ferry_check_runs_a_loopback_transfer(ferry, site):
    hosts = site(1)
    hosts.start_rdma()
    checks = hosts.command("check", "--json", on="host0").ok().json()["checks"]
    [(detail, ok)] = [(check["detail"], check["ok"]) for check in checks if check["name"] == "rdma"]
    assert detail == "rxe_host0:1 carried 1 MiB each way in a loopback link" and ok
    assert hosts.rdma_packets("host0") >= 2 * 2**20 // 4096


def test_a_peer_can_write_to_nothing_but_its_own_ring(site):
    hosts = site(1)
    hosts.start_rdma()
    assert "[  PASSED  ] 4 tests" in hosts.shell("host0", f"{BUILD}/tests/unit/link_test --gtest_filter=RdmaCard.*")


def test_a_small_message_costs_two_copies_and_one_doorbell(site):
    hosts = site(2)
    hosts.start_rdma()
    run = hosts.start("--link", "rdma", "-n", 2, program("lab/message_cost"), 2000).wait().ok()
    print(run.stdout)
    for copies, doorbells in map(str.split, run.lines()):
        assert 1.9 < float(copies) <= 2 and 0.9 < float(doorbells) < 1.1
    assert len(run.lines()) == 2


def test_a_twin_never_has_the_device_and_predicts_the_state(ferry, site):
    holds = HoldPoints(ferry)
    hosts = site(3, agent_env=holds.environment)
    hosts.start_rdma()
    stepper = program("replay/openmp_stepper")
    job = hosts.start("--link", "rdma", "-n", 2, "--spares", 1, stepper)
    job.wait_for_output("running")
    holds.arm("source.flush")
    drain = ferry.spawn(ferry.program, "drain", "--json", "--method", "replay", "host1")
    holds.wait("source.flush")
    spare = hosts.hosts["host2"]
    [twin] = spare.shell("dirname $(grep -ls 'Seccomp:.2' $(pgrep -U user | sed 's|.*|/proc/&/status|'))").split()
    assert not re.search("infiniband|ferry-ring", spare.shell(f"ls -l {twin}/fd; cat {twin}/maps"))
    assert hosts.rdma_packets("host2") == 0
    holds.release("source.flush")
    [move] = drain.wait().ok().json()["moves"]
    assert (move["method"], move["twin_failure"]) == ("replay", "") and move["predicted_bytes"] > 23 << 20

    job.wait_for(lambda: hosts.rdma_packets("host2") > 0, "the rank to use the new device")
    hosts.shell("host0", "touch stop")
    output = job.wait().ok().stdout
    with Ferry() as plain:
        assert output == plain.run("--local", 1, "-n", 2, stepper, env={"STEPS": output.split()[1]}).ok().stdout


def test_the_site_benchmark_compares_rdma_and_tcp_with_native_mpi(ferry, site):
    hosts = site(2)
    hosts.start_rdma()
    # The guests are too slow to compile.
    compiler = ferry.root / "mpicc"
    compiler.write_text(f'#!/bin/sh\ncp {BUILD}/bench/micro "$5"\n')
    compiler.chmod(0o755)
    table = ferry.execute(SOURCE / "bench/site", "--ferry", ferry.program, "--mpicc", compiler, "--rows", "latency",
                          "--rounds", 1, "--", *hosts.run_options, cwd=hosts.nfs(4), timeout=900,
                          env={"OMPI_MCA_pml": "ob1", "OMPI_MCA_btl_tcp_if_include": "eth0"}).ok().stdout
    print(table)
    assert re.search(r"Native MPI +\| ferry on RDMA +\| ferry on TCP", table)
    assert re.search(r"8-byte latency, us +\| [\d.e+]+ +(\| [\d.e+]+ = [\d.]+x .*){2}", table)
    assert hosts.rdma_packets("host0") > 0


def test_debians_libfabric_opens_no_device_and_the_rank_moves(ferry, site):
    hosts = site(3)
    hosts.start_rdma()
    stop = ferry.root / "stop"
    job = hosts.start("-n", 2, "--spares", 1, program("lab/uses_fabric"), stop)
    job.wait_for_output("sees 1", 2)
    job.wait_running().drain("host1")
    stop.touch()
    job.wait().ok()
