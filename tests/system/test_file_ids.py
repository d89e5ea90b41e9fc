"""Runtimes recognise a file by its device and inode numbers. tests/programs/state/file_ids.c has each call."""

import pytest

from harness import program
from harness.steps import Steps

INQUIRE = program("applications/inquire")
FILE_ID = "file_id = lambda path: (os.stat(path).st_dev, os.stat(path).st_ino)"

@pytest.fixture
def hosts(ferry, cluster):
    return cluster(3, private_directory=ferry.directory)


def run_steps(ferry, hosts, first, *moves_and_steps, options=()):
    steps = Steps(ferry, hosts, first, *(step for _, step in moves_and_steps), options=options)
    for route, _ in moves_and_steps:
        steps.move(*route.split())
        steps.advance()
    steps.finish()


def check_fortran_knows_its_log(ferry, hosts, directory, route):
    job = hosts.start("-n", 1, "--spares", len(hosts.names) - 1, INQUIRE, directory, ferry.root / "stop")
    job.wait_for_output("started")
    for host in route:
        job.wait_running().move([0], host)
    (ferry.root / "stop").touch()
    job.wait().ok()


def test_fortran_knows_its_open_file_on_a_local_disk(ferry, hosts):
    check_fortran_knows_its_log(ferry, hosts, ferry.directory, ["host1", "host2", "host0"])


def test_fortran_knows_its_open_file_on_fuse(ferry, served):
    check_fortran_knows_its_log(ferry, served.hosts, served.directory, ["host1", "host0", "host1"])


def test_sqlite_in_tmpdir_stays_writable(ferry, hosts):
    insert = "base.execute('insert into t values(1)'); base.commit()"
    run_steps(ferry, hosts,
              "base = sqlite3.connect(os.environ['TMPDIR'] + '/base'); base.execute('create table t(n)')",
              ("host1", insert), ("host2 host0", insert))


def test_a_file_that_became_read_only_while_open_stays_writable(ferry, hosts):
    run_steps(ferry, hosts, "file = os.open('object', os.O_CREAT | os.O_RDWR, 0o444)",
              ("host1", "assert os.write(file, b'x') == 1 and os.stat('object').st_mode & 0o777 == 0o444"))


def test_a_file_that_was_only_looked_at(ferry, hosts):
    """Every node has its own `staged`. Only the first has `single`."""
    for name, files in ("host0", "staged single"), ("host1", "other staged"):
        hosts.network.hosts[name].shell(f"cd {ferry.directory}; touch {files}")
    run_steps(ferry, hosts, f"{FILE_ID}; staged, single = file_id('staged'), file_id('single')",
              ("host1", "assert (file_id('staged'), file_id('single')) == (staged, single); open('other', 'x').close();"
                        "assert file_id('other') not in (staged, single)"),
              ("host2 host0", "assert (file_id('staged'), file_id('single')) == (staged, single)"))


LISTINGS = {
    "readdir": "inode = next(each.inode() for each in os.scandir() if each.name == 'staged')",
    "scandir": "entries = ctypes.POINTER(ctypes.POINTER(ctypes.c_uint64))(); libc = ctypes.CDLL(None);"
               "inode = entries[libc.scandir(b'.', ctypes.byref(entries), None, libc.alphasort) - 1][0]"}


@pytest.mark.parametrize("call", LISTINGS)
def test_a_file_that_was_only_listed(ferry, hosts, call):
    for name in hosts.names:
        hosts.network.hosts[name].shell(f"cd {ferry.directory}; touch staged")
    run_steps(ferry, hosts, LISTINGS[call], ("host1 host2", "assert os.stat('staged').st_ino == inode"))


MAP_AND_DELETE = """
file = os.open('deleted', os.O_RDONLY); old = file_id('deleted')
assert ctypes.CDLL(None).mmap(None, ctypes.c_long(4), mmap.PROT_READ, mmap.{}, file, ctypes.c_long(0)) != -1
os.close(file); os.unlink('deleted')
"""


@pytest.mark.parametrize("sharing", ["MAP_SHARED", "MAP_PRIVATE"])
def test_no_new_file_gets_the_id_of_a_deleted_one_that_is_mapped(ferry, sharing):
    """A move frees the inode. A second name stands for the next file that gets it."""
    (ferry.directory / "deleted").write_text("text")
    (ferry.root / "next").hardlink_to(ferry.directory / "deleted")
    steps = Steps(ferry, None, FILE_ID + MAP_AND_DELETE.format(sharing), "assert file_id('../next') != old")
    for node in "local1", "local0":
        steps.job.move([0], node, "--accept", "nameless-files")
    steps.finish()


def test_dlopen_does_not_load_a_library_twice(ferry, hosts):
    library = program("strangers/liblonely_mpi.so")
    for name in hosts.names:
        hosts.network.hosts[name].shell(f"cd {ferry.directory}; cp {library} first.so; "
                                        "ln -s first.so alias1.so; ln -s first.so alias2.so")
    run_steps(ferry, hosts, "first = ctypes.CDLL('./first.so')._handle",
              ("host1", "assert ctypes.CDLL('./alias1.so')._handle == first"),
              ("host2", "assert ctypes.CDLL('./alias2.so')._handle == first"))


def test_dlopen_does_not_take_a_new_library_for_one_that_it_has(ferry, cluster):
    """The loaded library moves with TMPDIR, and its old inode goes to another file."""
    hosts = cluster(2)
    for name in hosts.names:
        hosts.network.hosts[name].shell(f"mount --bind {ferry.make_directory(ferry.root / name)} {ferry.temporary}")
    steps = Steps(
        ferry, hosts,
        f"path = shutil.copy('{program('strangers/liblonely_mpi.so')}', os.environ['TMPDIR']);"
        "first = ctypes.CDLL(path)._handle",
        "assert ctypes.CDLL('./second.so')._handle != first")
    (ferry.directory / "second.so").hardlink_to(ferry.root / "host0/liblonely_mpi.so")
    steps.move("host1")
    steps.finish()


WALK = """
def visit():
    print("inside", flush=True)
    while not os.path.exists("leave"):
        time.sleep(0.005)
    return 1
libc = ctypes.CDLL(None)
"""
NFTW = WALK + 'assert libc.nftw(b".", ctypes.CFUNCTYPE(ctypes.c_int)(visit), 1, 0) == 1'
FTS = WALK + """libc.fts_open.restype = ctypes.c_void_p
walk = ctypes.c_void_p(libc.fts_open((ctypes.c_char_p * 2)(b"."), 16, None))
visit()
libc.fts_close(walk)
"""


def test_a_rank_moves_inside_nftw(ferry):
    steps = Steps(ferry, None, "pass", NFTW, "pass")
    steps.begin_next()
    steps.job.wait_for_output("inside")
    steps.job.move([0], "local1")
    (ferry.directory / "leave").touch()
    steps.job.wait_for_output("step 1 done")
    steps.move("local0")
    steps.finish()


def test_a_rank_inside_fts_moves_once_it_has_left(ferry):
    steps = Steps(ferry, None, "pass", FTS, "pass")
    steps.begin_next()
    steps.job.wait_for_output("inside")
    refused = steps.job.ferry("move", "--json", 0, "--to", "local1")
    assert refused.status == 1 and "walking a directory tree" in refused.stdout
    (ferry.directory / "leave").touch()
    steps.job.wait_for_output("step 1 done")
    steps.move("local1")
    steps.finish()
