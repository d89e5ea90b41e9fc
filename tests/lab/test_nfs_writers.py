"""Ranks that write one NFS file are parted only if that is safe between two clients."""

import pytest

from harness import program
from harness.scripted_ranks import ScriptedRanks

APPEND = "file = open('log', 'a')"
APPEND_LOCKED = "; fcntl.flock(file, fcntl.LOCK_EX); file.write('x'); file.flush(); fcntl.flock(file, fcntl.LOCK_UN)"


def start(ferry, hosts, directory, *layout):
    orders = ferry.make_directory(ferry.root / "orders")
    return ScriptedRanks(orders, lambda *words: hosts.start("--independent-ranks", *layout, *words, cwd=directory))


def refusal(ranks, *options):
    """Of a move of rank 1 to host1, or an empty text."""
    answer = ranks.job.ferry("move", 1, "--to", "host1", "--json", *options).json()
    assert answer["moves"][-1]["outcome"] in ("refused", "planned", "committed")
    return answer["moves"][-1]["reason"]


def on_both(ranks, statements):
    orders = [ranks.begin(rank, statements) for rank in (0, 1)]
    assert [ranks.result_of(order) for order in orders] == ["None"] * 2


@pytest.mark.parametrize("version", [3, 4])
def test_only_unsafe_writers_are_refused(ferry, site, version):
    hosts = site(2)
    directory, unlocked_directory = hosts.nfs(version), hosts.nfs(3, "nolock")
    hosts.shell("head", "echo 1 >input; touch -d yesterday input", cwd=hosts.exported)
    ranks = start(ferry, hosts, directory, "-n", 2, "--spares", 1)

    def check(statements, refused):
        on_both(ranks, statements)
        assert ("--accept nfs-writers" in refusal(ranks, "--dry-run")) == refused, statements
        assert refused or refusal(ranks, "--dry-run") == ""

    check("file = open('input', 'r+')", False)
    check("file = open(f'own{rank}', 'w')", False)
    check("file = os.fdopen(os.open('records', os.O_RDWR | os.O_CREAT), 'r+'); os.pwrite(file.fileno(), b'x', rank)", True)
    check("file.close()", True)
    check("if rank == 0: os.remove('records')", False)
    check(APPEND, True)
    check("if rank == 0: fcntl.flock(file, fcntl.LOCK_EX); fcntl.flock(file, fcntl.LOCK_UN)", True)
    check(APPEND + APPEND_LOCKED, False)
    check(f"file = open('{unlocked_directory}/other', 'a')" + APPEND_LOCKED, True)
    check("file.close()", True)
    check(f"if rank == 0: os.remove('{unlocked_directory}/other')", False)
    check("file = sqlite3.connect('base', timeout=600); file.execute(f'create table t{rank} (n)')", False)
    check("file = MPI.File.Open(MPI.COMM_WORLD, 'parallel', MPI.MODE_RDWR | MPI.MODE_CREATE)", False)

    on_both(ranks, "log = open('second', 'a')")
    ranks.job.wait_for(lambda: f"{directory}/second" in ranks.job.rank(1)["obstacle"], "the obstacle")
    assert f"{directory}/second" in refusal(ranks)
    assert refusal(ranks, "--accept", "nfs-writers") == ""
    on_both(ranks, "file.Write_at_all(rank, str(rank).encode()); file.Close()")
    ranks.finish()
    assert hosts.shell("head", "cat parallel", cwd=hosts.exported) == "01"


def test_log_that_another_node_writes_too_is_no_obstacle(ferry, site):
    hosts = site(2)
    ranks = start(ferry, hosts, hosts.nfs(4), "-n", 4)
    on_both(ranks, APPEND)
    assert "nfs-writers" in refusal(ranks, "--dry-run")
    ranks.must(3, APPEND)
    assert refusal(ranks) == ""
    ranks.finish()


def test_log_that_is_opened_for_each_line(ferry, site):
    hosts = site(3)
    directory = hosts.nfs(4)
    ranks = start(ferry, hosts, directory, "-n", 4, "--spares", 1)
    with_fopen = (
        "import ctypes; c = ctypes.CDLL(None); c.fopen.restype = ctypes.c_void_p; "
        "file = ctypes.c_void_p(c.fopen(b'log', b'a')); c.fputs(b'line', file); c.fclose(file)"
    )

    def is_refused(name):
        reason = refusal(ranks, "--dry-run")
        assert reason == "" or (f"{directory}/{name} " in reason and "--accept nfs-writers" in reason)
        return reason != ""

    on_both(ranks, "open(f'own{rank}', 'a').close()")
    on_both(ranks, "file = open('locked', 'a')" + APPEND_LOCKED + "; file.close()")
    ranks.must(1, with_fopen)
    assert not is_refused("log")
    ranks.must(0, with_fopen)
    assert is_refused("log")
    hosts.shell("head", "rm log", cwd=hosts.exported)
    assert not is_refused("log")

    # Other files do not hide the latest one.
    ranks.must(1, "for n in range(300): open(f'step{n}', 'a').close()")
    on_both(ranks, "open('second', 'a').close()")
    assert is_refused("second")
    ranks.must(3, "open('second', 'a').close()")
    assert not is_refused("second")

    # The notes move with the ranks.
    on_both(ranks, "open('third', 'a').close()")
    for rank in (0, 1):
        ranks.job.ferry("move", rank, "--to", "host2", "--accept", "nfs-writers").ok()
    assert is_refused("third")
    ranks.finish()


@pytest.mark.parametrize("version", [3, 4])
@pytest.mark.parametrize("log", ["shared", "own"])
def test_fortran_log_that_is_opened_for_each_line(ferry, site, log, version):
    hosts = site(2)
    directory, stop = hosts.nfs(version), ferry.root / "stop"
    job = hosts.start("--independent-ranks", "-n", 2, "--spares", 1, program("lab/reopened_log"), log, stop,
                      cwd=directory)
    job.wait_for_output("step 1\n")
    move = job.wait_running().ferry("move", 1, "--to", "host1", "--json").json()["moves"][-1]
    if log == "shared":
        assert move["outcome"] == "refused" and f"{directory}/shared " in move["reason"]
        job.wait_for(lambda: f"{directory}/shared " in job.rank(1)["obstacle"], "the obstacle")
    else:
        assert move["outcome"] == "committed", move["reason"]
    stop.touch()
    steps = job.wait().ok().stdout.count("step")
    assert len(hosts.shell("head", f"cat {log}*", cwd=hosts.exported).splitlines()) == 2 * steps
