"""Moves between different CPUs. The emulator raises SIGILL for what a CPU model lacks."""

import pytest

from harness import program
from lab import Machine

HASWELL, SANDY_BRIDGE, EPYC = Machine(), Machine(cpu="SandyBridge"), Machine(cpu="EPYC")


def start(ferry, hosts, *arguments):
    job = hosts.start("-n", 1, "--spares", 1, *arguments, ferry.root / "stop")
    job.wait_for_output("\n")
    return job.wait_running()


def finish(ferry, job):
    (ferry.root / "stop").touch()
    lines = job.wait().ok().stdout.splitlines()
    (ferry.root / "stop").unlink()
    return lines


def refusal(job):
    refused = job.ferry("drain", "--json", "host0")
    assert refused.status == 1
    return refused.json()["moves"][0]["reason"]


@pytest.mark.parametrize("name", ["lab/matmul", "moves/cpu_questions"])
@pytest.mark.parametrize("machines", [(HASWELL, SANDY_BRIDGE), (SANDY_BRIDGE, HASWELL)],
                         ids=["to_fewer_features", "to_more_features"])
def test_on_the_common_cpu_code_that_asks_the_cpu_moves_and_gives_the_same_bits(ferry, site, machines, name):
    hosts = site(*machines)
    undisturbed = finish(ferry, start(ferry, hosts, "--common-cpu", program(name)))
    job = start(ferry, hosts, "--common-cpu", program(name))
    job.drain("host0")
    assert finish(ferry, job) == undisturbed and len(undisturbed) == 2


def test_without_the_common_cpu_a_move_to_fewer_features_is_refused(ferry, site):
    job = start(ferry, site(HASWELL, SANDY_BRIDGE), program("lab/matmul"))
    assert "CPU lacks AVX2" in refusal(job)
    finish(ferry, job)


def test_without_the_common_cpu_a_move_to_more_features_must_be_accepted(ferry, site):
    job = start(ferry, site(SANDY_BRIDGE, HASWELL), program("moves/cpu_questions"))
    reason = refusal(job)
    assert "adds AVX2, FMA" in reason and "--accept cpu" in reason
    job.drain("host0", "--accept", "cpu")
    before, after = finish(ferry, job)
    assert " fma=0" in before and " fma=1" in after


def test_a_move_to_another_makers_cpu_must_be_accepted(ferry, site):
    job = start(ferry, site(HASWELL, EPYC), "--common-cpu", program("moves/cpu_questions"))
    assert "AuthenticAMD" in refusal(job)
    job.drain("host0", "--accept", "cpu")
    before, after = finish(ferry, job)
    assert before == after


def test_a_rank_moves_from_a_cpu_with_avx2_to_one_without_avx(ferry, site):
    job = start(ferry, site(HASWELL, Machine(cpu="Nehalem")), "--common-cpu", program("lab/matmul"))
    job.move([0], "host1")
    finish(ferry, job)


def test_a_rank_moves_from_and_to_a_cpu_without_xsave(ferry, site):
    job = start(ferry, site(Machine(cpu="Nehalem"), SANDY_BRIDGE), "--common-cpu", program("lab/matmul"))
    job.move([0], "host1")
    job.move([0], "host0")
    finish(ferry, job)
