"""Runtimes recognise a file by its device and inode numbers. tests/programs/state/file_ids.c has each call."""

import pytest

from harness import program

INQUIRE = program("applications/inquire")

# Runs each argument after the first as a step. The test moves it between steps.
STEPS = """
import ctypes, os, shutil, sqlite3, sys, time
from mpi4py import MPI
def file_id(path):
    status = os.stat(path)
    return status.st_dev, status.st_ino
for number, step in enumerate(sys.argv[2:]):
    while number > 0 and not os.path.exists(f"{sys.argv[1]}/step{number}"):
        time.sleep(0.005)
    exec(step)
    print(f"step {number} done", flush=True)
"""


@pytest.fixture
def hosts(ferry, cluster):
    return cluster(3, private_folder=ferry.folder)


def run_steps(ferry, hosts, first, *moves_and_steps):
    job = hosts.start("-n", 1, "--spares", 2, "/usr/bin/python3", "-c", STEPS, ferry.root, first,
                      *(step for _, step in moves_and_steps))
    for number, (route, _) in enumerate(moves_and_steps):
        job.wait_for_output(f"step {number} done")
        for host in route.split():
            job.wait_running().move([0], host)
        (ferry.root / f"step{number + 1}").touch()
    job.wait().ok()


def check_fortran_knows_its_log(ferry, hosts, folder, route):
    job = hosts.start("-n", 1, "--spares", len(hosts.names) - 1, INQUIRE, folder, ferry.root / "stop")
    job.wait_for_output("started")
    for host in route:
        job.wait_running().move([0], host)
    (ferry.root / "stop").touch()
    job.wait().ok()


def test_fortran_knows_its_open_file_on_a_local_disk(ferry, hosts):
    check_fortran_knows_its_log(ferry, hosts, ferry.folder, ["host1", "host2", "host0"])


def test_fortran_knows_its_open_file_on_fuse(ferry, served):
    check_fortran_knows_its_log(ferry, served.hosts, served.folder, ["host1", "host0", "host1"])


def test_sqlite_in_tmpdir_stays_writable(ferry, hosts):
    insert = "base.execute('insert into t values(1)'); base.commit()"
    run_steps(ferry, hosts,
              "base = sqlite3.connect(os.environ['TMPDIR'] + '/base'); base.execute('create table t(n)')",
              ("host1", insert), ("host2 host0", insert))


def test_a_file_that_was_only_looked_at(ferry, hosts):
    """Every node has its own `staged`. Only the first has `single`."""
    for name, files in ("host0", "staged single"), ("host1", "other staged"):
        hosts.network.hosts[name].shell(f"cd {ferry.folder}; touch {files}")
    run_steps(ferry, hosts, "staged, single = file_id('staged'), file_id('single')",
              ("host1", "assert file_id('staged') == staged and file_id('other') not in (staged, single)"),
              ("host2 host0", "assert (file_id('staged'), file_id('single')) == (staged, single)"))


def test_dlopen_does_not_load_a_library_twice(ferry, hosts):
    library = program("strangers/liblonely_mpi.so")
    for name in hosts.names:
        hosts.network.hosts[name].shell(f"cd {ferry.folder}; cp {library} first.so; "
                                        "ln -s first.so alias1.so; ln -s first.so alias2.so")
    run_steps(ferry, hosts, "first = ctypes.CDLL('./first.so')._handle",
              ("host1", "assert ctypes.CDLL('./alias1.so')._handle == first"),
              ("host2", "assert ctypes.CDLL('./alias2.so')._handle == first"))


def test_dlopen_does_not_take_a_new_library_for_one_that_it_has(ferry):
    """The loaded library moves with TMPDIR, and its old inode goes to another file."""
    job = ferry.start(
        "--local", 2, "--spares", 1, "-n", 1, "/usr/bin/python3", "-c", STEPS, ferry.root,
        f"path = shutil.copy('{program('strangers/liblonely_mpi.so')}', os.environ['TMPDIR']);"
        "first = ctypes.CDLL(path)._handle",
        "assert ctypes.CDLL('./second.so')._handle != first")
    job.wait_for_output("step 0 done")
    (old_copy,) = ferry.temporary.rglob("liblonely_mpi.so")
    (ferry.folder / "second.so").hardlink_to(old_copy)
    job.wait_running().move([0], "local1")
    (ferry.root / "step1").touch()
    job.wait().ok()


WALK = """
def visit():
    print("inside", flush=True)
    while not os.path.exists("leave"):
        time.sleep(0.005)
    return 1
ctypes.CDLL(None).nftw(b".", ctypes.CFUNCTYPE(ctypes.c_int)(visit), 1, 0)
"""


def test_a_rank_inside_nftw_moves_once_it_has_left(ferry):
    job = ferry.start("--local", 2, "--spares", 1, "-n", 1, "/usr/bin/python3", "-c", STEPS, ferry.root,
                      WALK, "pass")
    job.wait_for_output("inside")
    assert "walking a directory tree" in job.wait_running().ferry("move", "--json", 0, "--to", "local1").stdout
    (ferry.folder / "leave").touch()
    job.wait_for_output("step 0 done")
    job.move([0], "local1")
    (ferry.root / "step1").touch()
    job.wait().ok()
