"""Programs that know nothing of ferry give Open MPI's own results, moved or not."""

import re
import shutil
from pathlib import Path

import pytest

from harness import SOURCE, program

RANKS, NODES = 8, 4
LAYOUT = ["--local", NODES, "-n", RANKS]
MOVES_OF_EACH_RANK = 6
INPUTS = SOURCE / "tests/programs/applications"

# Each prints a line for each round. Given no number of rounds, it runs until the file "stop" appears.
ENDLESS = {
    "lammps": lambda rounds=10**9: ["lmp", "-in", INPUTS / "melt.lammps", "-log", "none", "-var",
                                    "rounds", rounds],
    "mpi4py": lambda *rounds: ["/usr/bin/python3", INPUTS / "relax.py", *rounds],
    "openmp": lambda *rounds: ["env", "OMP_WAIT_POLICY=passive", program("applications/hybrid"),
                               *rounds],
}


def rounds_in(output):
    return re.findall("^round .*", output, re.MULTILINE)


def moves_to_the_next_nodes(job):
    """Moves the ranks of each node in turn, and gives each answer."""
    answer = job.ferry("status", "--json")
    nodes = answer.json()["nodes"] if answer.status == 0 else []
    for node, following in zip(nodes, nodes[1:] + nodes[:1]):
        yield job.ferry("move", "--json", *node["ranks"], "--to", following["name"])


@pytest.mark.parametrize("name", ENDLESS)
def test_results_are_native_with_every_rank_moved_many_times(ferry, name):
    job = ferry.start(*LAYOUT, *ENDLESS[name]())
    job.wait_for_output("round ")
    job.wait_running()
    for _ in range(MOVES_OF_EACH_RANK):
        for move in moves_to_the_next_nodes(job):
            move.ok()
        job.wait_for_output("round ", job.stdout.count("round ") + 2)
    assert {rank["epoch"] for rank in job.status()["ranks"]} == {MOVES_OF_EACH_RANK}
    (ferry.directory / "stop").touch()
    rounds = rounds_in(job.wait().ok().stdout)
    (ferry.directory / "stop").unlink()
    assert rounds == rounds_in(ferry.mpirun("-n", RANKS, *ENDLESS[name](len(rounds))).ok().stdout)


def hpcc_results(ferry):
    """What the summary says of accuracy."""
    report = ferry.directory / "hpccoutf.txt"
    text = report.read_text()
    report.unlink()
    wanted = "Success|HPL_.norm.|PTRANS_residual|MPIFFT_maxErr|MPIRandomAccess_Errors|MPIRandomAccess_LCG_Errors"
    results = dict(re.findall(f"^({wanted})=(.*)", text, re.MULTILINE))
    assert results["Success"] == "1" and len(results) == 11 and "FAILED" not in text, \
        re.findall(r".*(?:[Ff]ailed|FAILED|[Ee]rror).*", text)
    assert results["MPIRandomAccess_Errors"] == results["MPIRandomAccess_LCG_Errors"] == "0"
    return results


def test_hpcc_gives_native_results_with_every_rank_moved_many_times(ferry):
    settings = Path("/usr/share/doc/hpcc/examples/_hpccinf.txt").read_text()
    settings = re.sub(r"\d+ +Qs", "4 Qs", re.sub(r"\d+ +Ns", "400 Ns", settings))
    (ferry.directory / "hpccinf.txt").write_text(settings)
    library = ferry.directory / "oldest_first.so"
    ferry.execute("mpicc.openmpi", "-shared", "-fPIC", "-o", library,
                  SOURCE / "tests/system/hpcc_oldest_first.c").ok()
    hpcc = ["sh", "-c", f'LD_PRELOAD="{library} $LD_PRELOAD" exec hpcc']
    ferry.mpirun("-n", RANKS, *hpcc).ok()
    expected = hpcc_results(ferry)
    moves = [0] * RANKS
    # It cannot be told to wait, so it runs as often as it takes. A move fails if the job ends.
    for _ in range(20):
        job = ferry.start(*LAYOUT, *hpcc)
        while job.is_running():
            for answer in moves_to_the_next_nodes(job):
                for move in answer.json()["moves"] if answer.status == 0 else []:
                    moves[move["rank"]] += 1
        job.wait().ok()
        assert hpcc_results(ferry) == expected
        if min(moves) >= MOVES_OF_EACH_RANK:
            return
    pytest.fail(f"too few moves of each rank: {moves}")


# It takes two ranks: with more it hangs under mpirun too.
@pytest.mark.parametrize("nodes, mode", [(1, []), (2, []), (2, ["-a", "-z"]), (2, ["-S"])])
def test_netpipe_finds_its_data_intact(ferry, nodes, mode):
    command = ["-n", 2, "NPopenmpi", "-i", "-n", 3, "-u", 2_000_000, *mode]
    runs = [ferry.run("--local", nodes, *command).ok(), ferry.mpirun(*command).ok()]
    # mpirun may put a line of rank 1 into the middle of a row. Each row begins with "NUMBER:".
    passed = [re.findall(r"(\d+) bytes [^:]* check passed", run.stderr) for run in runs]
    assert passed[0] == passed[1] and len(passed[0]) > 30


# The columns of each row that are times and speeds, counted from the end.
@pytest.mark.parametrize("name, data, timed", [("xdlu", "LU.dat", (-4, -1)),
                                               ("xdinv", "INV.dat", (-6, -3))])
def test_scalapack_gives_native_results(ferry, name, data, timed):
    (directory,) = Path("/usr/lib").glob("*/scalapack/openmpi-tests")
    shutil.copy(directory / data, ferry.directory)

    def cases(run):
        assert re.search(r"\b0 tests completed and failed", run.ok().stdout)
        rows = [line.split() for line in run.stdout.splitlines() if line.startswith("WALL")]
        return [row[:timed[0]] + row[timed[1]:] for row in rows]

    found = cases(ferry.run(*LAYOUT, directory / name))
    assert found == cases(ferry.mpirun("-n", RANKS, directory / name)) and len(found) > 200


def test_mpi_f08_gives_native_results(ferry):
    expected = ferry.mpirun("-n", RANKS, program("applications/sections")).ok().lines()
    assert ferry.run(*LAYOUT, program("applications/sections")).ok().lines() == expected
    assert len(expected) == RANKS


@pytest.mark.parametrize("component", ["ompio", "romio321"])
def test_mpi_io_writes_the_native_file(ferry, component):
    writer, env = program("applications/shared_file"), {"OMPI_MCA_io": component}
    expected = ferry.mpirun("-n", RANKS, writer, "native", env=env).ok().lines()
    assert ferry.run(*LAYOUT, writer, "ferried", env=env).ok().lines() == expected
    assert (ferry.directory / "ferried").read_bytes() == (ferry.directory / "native").read_bytes()
    assert sorted(path.name for path in ferry.directory.iterdir()) == ["ferried", "native"]
