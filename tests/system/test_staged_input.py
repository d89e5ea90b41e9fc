"""Fortran opens its input for reading and writing. A file that the rank has not changed counts as only read."""

import pytest

from harness import program
from harness.own_disks import PARTED, hosts  # noqa: F401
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
    assert hosts.shell("host1", "cat input") == hosts.shell("host0", "cat input") == "3\n"
    job.move([0], "host2")
    job.move([0], "host0")
    finish(ferry, job)


@pytest.mark.parametrize("size", ["+0", BEYOND_A_DIGEST])
def test_other_input_of_the_same_size_is_refused(ferry, hosts, size):
    stage(hosts, ["host0"], size)
    stage(hosts, ["host1"], size, text="4")
    job = start_fortran(ferry, hosts, "hold")
    assert f"different file at {ferry.directory}/input" in job.refusal(0, "host1")
    finish(ferry, job)


def test_more_closed_input_than_can_travel_bars_no_move(ferry, hosts):
    for name in hosts.names:
        hosts.shell(name, "seq 4200 | xargs touch -d '1 minute ago'; chmod 666 *")
    steps = Steps(ferry, hosts, "for name in os.listdir(): open(name, 'r+').close()", "pass")
    steps.move("host1", "host2")
    steps.finish()


# Each leaves the contents as they were, so only the write itself can bar the move.
@pytest.mark.parametrize("write", [
    "file.write(b'3'); file.close()",
    "file.write(b'3')",
    "view = mmap.mmap(file.fileno(), 1); view[0] = view[0]; view.close(); file.close()"],
    ids=["closed", "open", "through a mapping"])
def test_a_write_makes_it_the_ranks_own_file(ferry, hosts, write):
    stage(hosts, hosts.names)
    steps = Steps(ferry, hosts, "file = open('input', 'r+b', buffering=0)", write, "pass")
    steps.move("host1")
    steps.advance()
    assert "different file" in steps.job.refusal(0, "host2")
    steps.finish()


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
    describe = "stat -c '%s %a %Y' input"
    staged = hosts.shell("host1", describe)
    steps.move("host1")
    assert hosts.shell("host1", describe) == staged
    steps.advance()
    changed = hosts.shell("host1", describe)
    stage(hosts, ["host2"], text="4")
    assert "different file" in steps.job.refusal(0, "host2")
    stage_as_the_user(hosts, ["host2"])
    assert hosts.shell("host2", describe) != changed
    steps.move("host2")
    assert hosts.shell("host2", describe) == changed
    steps.finish()


def test_an_empty_file_that_is_open_is_not_shared_with_another_node(ferry, hosts):
    stage(hosts, hosts.names, size="0")
    steps = Steps(ferry, hosts, "file = open('input', 'r+')", "pass")
    assert "different file" in steps.job.refusal(0, "host1")
    steps.finish()
