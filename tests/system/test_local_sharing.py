"""Ranks that pass data through their node's own disk move together, or not at all."""

import pytest

from harness import FERRY, wait_until
from harness.own_disks import PARTED, hosts, seen_by  # noqa: F401
from harness.steps import Steps


def in_turn(first, second):
    """Rank 0 runs the first piece, and then rank 1 the second."""
    return f"if rank == 0: {first}\nbarrier()\nif rank == 1: {second}\nbarrier()"


def write(path):
    return f"print('data', file=open({path!r}, 'w'))"


def read(path, mode="r"):
    return f"assert open({path!r}, {mode!r}).read() == 'data\\n'"


# Each can be repeated, and fails if the two ranks are on different nodes.
EXCHANGES = {
    "read": in_turn(write("box"), read("box")) + "\nif rank == 0: open('box', 'w')",
    "Fortran": in_turn(write("box") + "; time.sleep(0.02)", read("box", "r+")) + "\nif rank == 0: open('box', 'w')",
    "flag": in_turn("open(f'box{number}', 'w')", "os.stat(f'box{number}')"),
    "writer removes": in_turn(write("box"), read("box")) + "\nif rank == 0: os.remove('box')",
    "reader removes": in_turn(write("box"), read("box") + "; os.remove('box')"),
    "open in both": in_turn("log = open('box', 'a', buffering=1); print(number, file=log)",
                            "log = open('box'); assert log.readlines()[-1] == f'{number}\\n'"),
    "directory for each step": in_turn("[os.mkdir(f'box{number}.{i}') for i in (0, 1)]",
                                       "[open(f'box{number}.{i}/part', 'w') for i in (0, 1)]"),
}


def nodes_of(job):
    return [job.rank(rank)["node"] for rank in (0, 1)]


@pytest.mark.parametrize("exchange", EXCHANGES.values(), ids=EXCHANGES)
def test_a_move_does_not_part_them_and_a_drain_takes_both(ferry, hosts, exchange):
    steps = Steps(ferry, hosts, *[exchange] * 3, ranks=2)
    for rank in 0, 1:
        reason = steps.job.refusal(rank, "host1")
        assert f"rank {1 - rank}, and they may share" in reason
        assert "--accept local-sharing" in reason
    steps.job.ferry("drain", "host0", "--dry-run").ok()
    assert [move["outcome"] for move in steps.job.drain("host0")["moves"]] == ["committed"] * 2
    steps.job.ferry("undrain", "host0").ok()
    steps.advance()
    assert len(steps.job.move([0, 1], "host0")["moves"]) == 2
    steps.finish()


@pytest.mark.parametrize("log", ["held", "open('log', 'ab', 0)"], ids=["open", "reopened"])
def test_drains_lose_no_line_of_a_log_that_both_keep_writing(ferry, hosts, log):
    steps = Steps(ferry, hosts, "held = open('log', 'ab', 0); lines = 0", f"""
while not os.path.exists('{ferry.root}/stop'):
    lines += {log}.write(b'%d\\n' % rank) // 2
    time.sleep(0.0002)
barrier()
assert open('log').read().count(str(rank)) == lines""", ranks=2)
    steps.begin_next()
    for old, new in ("host0", "host1"), ("host1", "host2"), ("host2", "host0"), ("host0", "host1"):
        assert len(steps.job.drain(old, "--to", new)["moves"]) == 2
        steps.job.ferry("undrain", old).ok()
    (ferry.root / "stop").touch()
    steps.job.wait().ok()


def test_a_newer_version_of_a_ranks_input_counts_before_it_is_read(ferry, hosts):
    """As in Quantum ESPRESSO's ph.x with pools."""
    hosts.stage(["host0"], "echo data >density; touch -d @1000 density")
    steps = Steps(ferry, hosts, in_turn("os.mkdir('out'); " + write("out/density"),
                                        "os.stat('out'); " + read("density", "r+")), "pass", ranks=2)
    assert "--accept local-sharing" in steps.job.refusal(1, "host1")
    steps.finish()


def test_ranks_that_move_together_go_on_sharing_a_mapping(ferry, hosts):
    hosts.stage(["host0"], "truncate -s 16 counts")
    steps = Steps(ferry, hosts, "with open('counts', 'r+') as file: counts = memoryview(mmap.mmap(file.fileno(), 16)).cast('q')", f"""
own = 0
while not os.path.exists('{ferry.root}/stop'):
    assert counts[rank] == own
    counts[rank] = own = own + 1
assert MPI.COMM_WORLD.allgather(own) == counts.tolist()""", ranks=2)
    steps.begin_next()
    for node in "host1", "host2", "host0":
        steps.job.move([0, 1], node)
    (ferry.root / "stop").touch()
    steps.job.wait().ok()


def test_the_user_may_part_them(ferry, hosts):
    steps = Steps(ferry, hosts, in_turn(write("input"), "file = open('input')"),
                  "if rank == 1: assert file.read() == 'data\\n'", ranks=2)
    steps.job.move([1], "host1", "--accept", "local-sharing")
    steps.finish()


def test_ranks_that_use_only_their_own_files_and_staged_input_move_one_by_one_if_that_is_accepted(ferry, hosts):
    hosts.stage(hosts.names, "echo data >input; touch -d @1000 input")
    own = (f"{read('input')}; {read('input', 'r+')}; print(file=open(f'out/{{rank}}', 'a')); "
           "open(f'out/{rank}').read(); print(file=open('temp' + 'x' * rank, 'w')); os.remove('temp' + 'x' * rank)")
    steps = Steps(ferry, hosts, in_turn("os.mkdir('out')", "pass") + "\n" + own, own, ranks=2)
    assert "--accept local-sharing" in steps.job.refusal(1, "host1")
    steps.job.move([1], "host1", *PARTED)
    steps.job.move([0], "host2", *PARTED)
    steps.finish()


def start_drain_and_hold_one(ferry, hosts, job, point):
    """Gives the command, and the rank that is not held."""
    hosts.holds.arm(point)
    drain = ferry.spawn(FERRY, "drain", "--json", "host0", inside=job.inside)
    return drain, 1 - hosts.holds.wait(point)["rank"]


def test_no_rank_of_a_drain_runs_before_the_others_files_are_there(ferry, hosts):
    """Nothing has shown that each will read what the other has written."""
    steps = Steps(ferry, hosts, "print('data', file=open(f'box{rank}', 'w'))", "open(f'box{1 - rank}')",
                  "pass", ranks=2)
    drain, free = start_drain_and_hold_one(ferry, hosts, steps.job, "destination.commit")
    wait_until(lambda: len(hosts.shell("host1", "ls -A .ferry-store-*/tree 2>/dev/null || true").split()) == 2, "both files")
    steps.begin_next()
    for _ in range(20):
        assert steps.job.rank(free)["node"] == "host0"
    hosts.holds.release("destination.commit")
    drain.wait().ok()
    steps.finish()


def test_if_one_cannot_move_the_other_stays_and_later_both_go(ferry, hosts):
    exchange = EXCHANGES["read"]
    steps = Steps(ferry, hosts, exchange + "\nif rank == 1: import socket; server = socket.create_server(('', 0))",
                  exchange + "\nif rank == 1: server.close()", exchange, ranks=2)
    assert steps.job.ferry("drain", "host0").status == 1
    assert nodes_of(steps.job) == ["host0"] * 2
    steps.advance()
    steps.job.drain("host0")
    assert len(set(nodes_of(steps.job))) == 1
    steps.finish()


@pytest.mark.parametrize("use", ["open('out/a/part', 'w')", "os.mkdir('out/a/own')", "os.chdir('out/a')",
                                 "open('draft', 'w'); os.rename('draft', 'out/a/part')"],
                         ids=["open", "mkdir", "chdir", "rename"])
def test_a_rank_is_not_parted_from_another_ranks_directory(ferry, hosts, use):
    steps = Steps(ferry, hosts, in_turn("os.makedirs('out/a', 0o750)", "pass"), in_turn("pass", use), "pass", ranks=2)
    for rank in 0, 1:
        assert "--accept local-sharing" in steps.job.refusal(rank, "host1")
    for node in "host1", "host2":
        steps.job.move([0, 1], node)
    steps.advance()
    assert seen_by(steps.job, 0, ferry.directory / "out/a").stat().st_mode & 0o777 == 0o750
    steps.finish()


def test_what_another_rank_takes_along_is_no_difference(ferry, hosts):
    steps = Steps(ferry, hosts, "open(f'log{rank}', 'w'); os.mkdir(f'parts{rank}')",
                  "os.remove(f'log{rank}'); os.rmdir(f'parts{rank}')", "assert os.listdir() == []", ranks=3)
    for node in "host1", "host0":
        assert [move["warning"] for move in steps.job.move([0, 1, 2], node)["moves"]] == [""] * 3
        steps.advance()
    steps.finish()


def test_ranks_that_only_read_a_local_disk_or_use_temporary_files_are_parted_and_joined(ferry, hosts):
    hosts.stage(hosts.names, "echo data >input")
    step = (f"import tempfile; os.chdir('{ferry.root}'); {read(f'{ferry.directory}/input')}; "
            f"tempfile.NamedTemporaryFile(dir='{ferry.directory}').close()")
    steps = Steps(ferry, hosts, step, step, ranks=2, options=["--independent-ranks"])
    for rank in 0, 1:
        steps.job.move([rank], "host1")
    steps.finish()
