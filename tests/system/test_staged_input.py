"""Fortran opens its input for reading and writing. That bars no move, whatever the other nodes have."""

import pytest

from harness import program
from harness.own_disks import PARTED, hosts, seen_by  # noqa: F401
from harness.steps import Steps

INQUIRE = program("applications/inquire")
BEYOND_A_DIGEST = "65M"


def stage(hosts, names, size="+0", text="3"):
    """As cp would leave it: each copy has another time."""
    for name in names:
        hosts.shell(name, f"echo {text} >input; truncate -s {size} input; chmod 666 input; "
                          f"touch -d '{int(name[-1]) + 1} hours ago' input")


def start_fortran(ferry, hosts, mode):
    job = hosts.start(*PARTED, "-n", 2, "--spares", 2, INQUIRE, ferry.directory, ferry.root / "stop", mode)
    job.wait_for_output("started", 2)
    return job.wait_running()


def finish(ferry, job):
    (ferry.root / "stop").touch()
    job.wait().ok()


@pytest.mark.parametrize("size", ["+0", BEYOND_A_DIGEST])
@pytest.mark.parametrize("mode", ["close", "hold"])
def test_input_that_every_node_has_bars_no_move(ferry, hosts, mode, size):
    stage(hosts, hosts.names, size)
    job = start_fortran(ferry, hosts, mode)
    job.move([0], "host1")
    job.drain("host0", "--to", "host1")
    job.drain("host1", "--to", "host2")
    finish(ferry, job)


@pytest.mark.parametrize("mode", ["close", "hold"])
def test_input_that_two_ranks_read_travels_to_a_node_that_lacks_it(ferry, hosts, mode):
    stage(hosts, ["host0", "host2"])
    job = start_fortran(ferry, hosts, mode)
    job.move([0], "host1")
    assert seen_by(job, 0, ferry.directory / "input").read_text() == hosts.shell("host0", "cat input") == "3\n"
    job.move([0], "host2")
    job.move([0], "host0")
    finish(ferry, job)


@pytest.mark.parametrize("size", ["+0", BEYOND_A_DIGEST])
def test_other_input_of_the_same_size_is_not_taken(ferry, hosts, size):
    stage(hosts, ["host0"], size)
    stage(hosts, ["host1"], size, text="4")
    job = start_fortran(ferry, hosts, "hold")
    job.move([0], "host1")
    assert seen_by(job, 0, ferry.directory / "input").read_text().startswith("3\n")
    finish(ferry, job)


def test_much_closed_input_bars_no_move(ferry, hosts):
    for name in hosts.names:
        hosts.shell(name, "seq 4200 | xargs touch -d '1 minute ago'; chmod 666 *")
    steps = Steps(ferry, hosts, "for name in os.listdir(): open(name, 'r+').close()", "pass")
    steps.move("host1", "host2")
    steps.finish()


@pytest.mark.parametrize("write", [
    "file.write(b'5'); file.close()",
    "file.write(b'5')",
    "view = mmap.mmap(file.fileno(), 1); view[0] = ord('5'); view.close(); file.close()"],
    ids=["closed", "open", "through a mapping"])
def test_a_write_reaches_the_next_node_and_leaves_its_own_input_alone(ferry, hosts, write):
    stage(hosts, hosts.names)
    steps = Steps(ferry, hosts, "file = open('input', 'r+b', buffering=0)", write, "assert open('input').read() == '5\\n'")
    steps.move("host1")
    steps.advance()
    steps.move("host2")
    steps.finish()
    assert [hosts.shell(name, "cat input") for name in hosts.names] == ["5\n", "3\n", "3\n"]


def stage_as_the_user(hosts, names):
    stage(hosts, names)
    for name in names:
        hosts.shell(name, f"chown --reference={hosts.ferry.root} input")


@pytest.mark.parametrize("change", [
    "os.truncate('input', 1)", "os.chmod('input', 0o600)", "os.utime('input', (1, 1))",
    "os.fchmod(os.open('input', os.O_RDONLY), 0o600)"], ids=["size", "mode", "time", "open"])
def test_so_does_a_change_without_a_write(ferry, hosts, change):
    stage_as_the_user(hosts, hosts.names)
    steps = Steps(ferry, hosts, "os.chmod('input', 0o666)", change, "pass")

    def describe():
        status = seen_by(steps.job, 0, ferry.directory / "input").stat()
        return status.st_size, status.st_mode, status.st_mtime_ns

    staged = describe()
    steps.move("host1")
    assert describe() == staged
    steps.advance()
    changed = describe()
    steps.move("host2")
    assert describe() == changed != staged
    steps.finish()


def test_an_empty_file_that_is_open_is_not_shared_with_another_node(ferry, hosts):
    stage(hosts, hosts.names, size="0")
    steps = Steps(ferry, hosts, "file = open('input', 'r+')", "print('output', file=file, flush=True)")
    steps.move("host1")
    steps.finish()
    assert [hosts.shell(name, "cat input") for name in ("host0", "host1")] == ["output\n", ""]
