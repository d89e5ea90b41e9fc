"""After a move, a rank's local directories look as they did, whatever the destination has there."""

import os

import pytest

from harness import FERRY, program
from harness.own_disks import describe_tree, hosts, names_seen_by, seen_by  # noqa: F401
from harness.steps import Steps


def list_disk(hosts, node, directory):
    """All that is at the node's real paths. The time of change shows any write."""
    return hosts.shell(node, f"find {directory} -mindepth 1 -printf '%p %y %m %s %T@ %C@\\n' | sort")


def move_and_compare(ferry, hosts, steps, route=("host1",), directory=None):
    """Rank 0 sees the same on each node, and when the job has ended no node's own files have changed."""
    directory = directory or ferry.directory
    seen = describe_tree(seen_by(steps.job, 0, directory))
    own = {node: list_disk(hosts, node, directory) for node in ("host0", *route)}
    for node in route:
        steps.move(node)
        assert describe_tree(seen_by(steps.job, 0, directory)) == seen
    steps.finish()
    assert {node: list_disk(hosts, node, directory) for node in own} == own


def test_a_large_tree_arrives_to_its_last_file(ferry, hosts):
    """As a Python environment that each node has installed for itself."""
    hosts.stage(["host0", "host1"], "for i in $(seq 10 34); do mkdir $i; (cd $i; seq 1000 | xargs touch); done; echo 1 >34/last")
    hosts.stage(["host1"], "echo 2 >34/last")
    steps = Steps(ferry, hosts, "pass", "pass")
    move_and_compare(ferry, hosts, steps)


def test_the_log_of_a_process_outside_the_job_is_no_difference(ferry, hosts):
    for name in "host0", "host1":
        ferry.spawn("sh", "-c", f"exec 7>{name}.out; echo open; exec sleep 1000",
                    inside=hosts.network.inside(name)).wait_for_output("open")
    steps = Steps(ferry, hosts, "pass", "pass")
    steps.move("host1")
    steps.finish()


def test_a_return_to_the_first_node_leaves_nothing_but_the_ranks_files(ferry, hosts):
    hosts.stage(hosts.names, "mkdir run")
    job = hosts.start("-n", 1, "--spares", 2, "env", "-C", "run", "sh", "-ec", 'echo data >out; exec "$@"', "sh",
                      program("launch/ends"), "never").wait_running()
    job.drain("host0", "--to", "host1")
    assert hosts.shell("host0", "ls -A run; cat run/out") == "out\ndata\n"
    job.ferry("undrain", "host0").ok()
    job.move([0], "host0")
    assert names_seen_by(job, 0, ferry.directory) == ["run"] and names_seen_by(job, 0, ferry.directory / "run") == ["out"]
    job.ferry("stop")
    job.wait()
    assert hosts.shell("host0", "find . -mindepth 1; cat run/out").split() == ["./run", "./run/out", "data"]
    assert hosts.shell("host1", "find . -mindepth 1").split() == ["./run"]


def start_beside(ferry, hosts, first, *later, ranks=1, options=()):
    """The ranks work in a shared directory. `disk` is the nodes' own."""
    entering = f"disk = os.getcwd(); os.chdir('{ferry.make_directory(ferry.root / 'shared')}')\n"
    return Steps(ferry, hosts, entering + first, *later or ["pass"], ranks=ranks, options=options)


LIBC = "libc = ctypes.CDLL(None); "
LISTINGS = {
    "glob": LIBC + "libc.glob(f'{disk}/in/*/*.nc'.encode(), 0, None, (ctypes.c_size_t * 16)())",
    "nftw": LIBC + "libc.nftw(f'{disk}/in'.encode(), ctypes.CFUNCTYPE(ctypes.c_int)(lambda: 0), 8, 0)",
    "fts": LIBC + "libc.fts_open.restype = ctypes.c_void_p; "
                  "libc.fts_close(ctypes.c_void_p(libc.fts_open((ctypes.c_char_p * 2)(f'{disk}/in'.encode()), 16, None)))",
    "scandir": LIBC + "libc.scandir(f'{disk}/in'.encode(), ctypes.byref(ctypes.c_void_p()), "
                      "ctypes.CFUNCTYPE(ctypes.c_int)(lambda: 0), None)",
}


@pytest.mark.parametrize("listing", LISTINGS.values(), ids=LISTINGS)
def test_a_directory_that_the_c_library_has_listed_keeps_its_files(ferry, hosts, listing):
    hosts.stage(hosts.names, "mkdir -p in/may")
    hosts.stage(["host0"], "touch in/may/2.nc")
    steps = start_beside(ferry, hosts, listing, listing + "; os.stat(f'{disk}/in/may/2.nc')")
    move_and_compare(ferry, hosts, steps)


@pytest.mark.parametrize("links", ["ln -s ../data/day2 run", 'ln -s "$PWD/data" run', "ln -s data/day2 next; ln -s ../next run",
                                   "ln -s ../data/day2 run; ln -s loop run/loop; ln -s .. run/sub/up"],
                         ids=["file", "directory", "chain", "loops"])
def test_what_a_link_leads_to_travels_before_it_is_opened(ferry, hosts, links):
    hosts.stage(hosts.names, f"mkdir -p run/sub data; echo old >data/day2; {links}")
    hosts.stage(["host0", "host2"], "echo new >data/day2")
    path = "data/day2" if "$PWD" in links else "next" if "next" in links else "day2"
    steps = start_beside(ferry, hosts, "os.chdir(f'{disk}/run')", f"assert open('{path}').read() == 'new\\n'")
    move_and_compare(ferry, hosts, steps, ["host1", "host2"])


@pytest.mark.parametrize("target", ["", "/day2"], ids=["directory", "file"])
def test_what_a_link_leads_to_on_another_local_disk_travels(ferry, hosts, target):
    other = ferry.make_directory(ferry.root / "other")
    for name, text in zip(hosts.names, ["new", "old", "new"]):
        hosts.network.make_private(name, other)
        hosts.stage([name], f"echo {text} >{other}/day2; ln -s {other}{target} input")
    steps = Steps(ferry, hosts, "pass", f"assert open('{'input' if target else 'input/day2'}').read() == 'new\\n'")
    move_and_compare(ferry, hosts, steps, ["host1", "host2"], other)


RUNS = {
    "exec": "import subprocess; subprocess.run(f'{disk}/bin/tool', check=True)",
    "search": "os.environ['PATH'] = f'{disk}/none:{disk}/bin'; os.waitpid(os.posix_spawnp('tool', ['tool'], {}), 0)",
    "dlopen": "import _ctypes; _ctypes.dlclose(_ctypes.dlopen(f'{disk}/bin/tool'))",
}


@pytest.mark.parametrize("use", RUNS)
def test_a_program_that_the_rank_has_run_travels(ferry, hosts, use):
    original = "/lib/x86_64-linux-gnu/libanl.so.1" if use == "dlopen" else "/bin/true"
    for name in hosts.names:
        hosts.stage([name], f"mkdir bin; cp {original} bin/tool; touch bin/{name}")
    hosts.stage(["host1"], "echo >>bin/tool")
    steps = start_beside(ferry, hosts, RUNS[use], RUNS[use])
    move_and_compare(ferry, hosts, steps, ["host1", "host2"])


def test_a_script_can_be_run_though_the_destinations_cannot(ferry, hosts):
    hosts.stage(hosts.names, "echo true >tidy")
    hosts.stage(["host0"], "chmod +x tidy")
    steps = Steps(ferry, hosts, "pass", "assert os.system('./tidy') == 0")
    move_and_compare(ferry, hosts, steps)


@pytest.mark.parametrize("opening", ["7<>tides", "7>>tides"])
def test_input_that_a_process_outside_the_job_writes_travels(ferry, hosts, opening):
    hosts.stage(["host0"], "echo 1 >tides")
    ferry.spawn("sh", "-c", f"exec {opening}; echo open; exec sleep 1000",
                inside=hosts.network.inside("host0")).wait_for_output("open")
    steps = Steps(ferry, hosts, "open('tides').read()", "assert open('tides').read() == '1\\n'")
    move_and_compare(ferry, hosts, steps)


@pytest.mark.parametrize("limit", ["", "ulimit -f 0; "], ids=["plain", "child cannot write"])
def test_input_that_a_child_has_read_on_an_earlier_node_is_no_log(ferry, hosts, limit):
    hosts.stage(hosts.names[:2], "echo 1 >tides")
    steps = Steps(ferry, hosts, f"assert os.system('{limit}cat tides') == 0", "assert open('tides').read() == '1\\n'")
    steps.move("host1")
    ferry.spawn("sh", "-c", "exec 7>>tides; echo open; exec sleep 1000",
                inside=hosts.network.inside("host1")).wait_for_output("open")
    steps.move("host2")
    steps.finish()


@pytest.mark.parametrize("mode", ["711", pytest.param("1777", marks=pytest.mark.privileged)])
def test_input_that_no_listing_shows_is_the_same_after_a_move(ferry, hosts, mode):
    for name in hosts.names:
        hosts.shell(name, f"mkdir -m {mode} in; echo {name} >in/grid; chown 1 in/grid")
    read = "assert open(f'{disk}/in/grid').read() == 'host0\\n'"
    steps = start_beside(ferry, hosts, read, read)
    if ferry.unprivileged:
        assert f"{ferry.directory}/in" in steps.job.refusal(0, "host1")
        steps.finish()
    else:
        move_and_compare(ferry, hosts, steps)


def test_a_home_directory_that_the_rank_has_listed_travels(ferry, hosts):
    hosts.stage(hosts.names, "mkdir user")
    hosts.stage(["host0"], "touch user/day2")
    steps = start_beside(ferry, hosts, "os.environ['HOME'] = f'{disk}/user'; os.listdir(f'{disk}/user')")
    move_and_compare(ferry, hosts, steps)


def test_what_is_below_the_names_in_a_listed_home_directory_bars_no_move(ferry, hosts):
    for name in hosts.names:
        hosts.stage([name], f"mkdir -p user/old far; touch user/old/{name} far/{name}; ln -s ../far user")
    steps = start_beside(ferry, hosts, "os.environ['HOME'] = f'{disk}/user'; os.listdir(f'{disk}/user')")
    hosts.stage(["host1"], "touch user/day2")
    move_and_compare(ferry, hosts, steps, ["host1", "host2"])


def test_files_in_a_cache_bar_no_drain_and_travel(ferry, hosts):
    hosts.stage(["host0"], "mkdir -p .cache/plot; cd .cache/plot; echo 1 >fonts; touch older")
    hosts.stage(["host1"], "mkdir -p .cache/plot; cd .cache/plot; echo 2 >fonts")
    use = "cache = f'{disk}/.cache/plot'; os.makedirs(cache, exist_ok=True); assert open(f'{cache}/fonts').read() == '1\\n'"
    steps = start_beside(ferry, hosts, use + "; open(f'{cache}/new{rank}', 'w').close()", use, ranks=2)
    own = list_disk(hosts, "host1", ferry.directory)
    for old, new in ("host0", "host1"), ("host1", "host2"):
        steps.job.drain(old, "--to", new)
        assert names_seen_by(steps.job, 0, ferry.directory / ".cache/plot") == ["fonts", "new0", "new1", "older"]
    steps.finish()
    assert list_disk(hosts, "host1", ferry.directory) == own


def test_a_data_set_in_a_cache_bars_no_move(ferry, hosts):
    """The cache is in memory, for speed."""
    for name in hosts.names:
        hosts.shell(name, "mkdir .cache; mount -t tmpfs -o mode=777 cache .cache")
    images = ".cache/" + 128 * "x"
    hosts.stage(["host0", "host1"], f"mkdir {images}; cd {images}; seq 33000 | xargs touch")
    steps = start_beside(ferry, hosts, f"for name in range(33000): open(f'{{disk}}/{images}/{{name + 1}}').close()")
    steps.move("host1")
    steps.finish()


@pytest.mark.parametrize("node", ["host1", "host2"], ids=["equal copy", "no copy"])
def test_a_cached_file_that_another_process_has_updated_is_not_the_ranks_own(ferry, hosts, node):
    hosts.stage(["host0"], "mkdir -p .cache/plot; echo 1 >.cache/plot/fonts")
    steps = start_beside(ferry, hosts, "open(f'{disk}/.cache/plot/fonts').read()")
    hosts.stage(["host0", "host1"], "mkdir -p .cache/plot; echo 22 >.cache/plot/fonts")
    move_and_compare(ferry, hosts, steps, [node])
    assert hosts.shell("host0", "cat .cache/plot/*") == "22\n"


IN_TMPDIR = "import tempfile; os.environ['TMPDIR'] = f'{disk}/tmp'; "
WORK_FILES = {
    "private file": "file = tempfile.NamedTemporaryFile()",
    "private directory": "open(tempfile.mkdtemp() + '/part', 'w').close()",
    "named file": "open(f'{tempfile.gettempdir()}/part{rank}', 'w').close()",
}


@pytest.mark.parametrize("use", WORK_FILES.values(), ids=WORK_FILES)
def test_other_files_in_the_jobs_tmpdir_bar_no_drain(ferry, hosts, use):
    for name in hosts.names:
        hosts.stage([name], f"mkdir tmp; touch tmp/{name}")
    steps = start_beside(ferry, hosts, IN_TMPDIR + use, ranks=2)
    steps.job.drain("host0", "--to", "host1")
    steps.finish()


def test_ranks_with_work_files_in_the_jobs_tmpdir_are_joined(ferry, hosts):
    hosts.stage(hosts.names, "mkdir tmp")
    steps = start_beside(ferry, hosts, IN_TMPDIR + WORK_FILES["private file"], ranks=2)
    steps.job.move([0], "host1", "--accept", "local-sharing")
    steps.job.drain("host0", "--to", "host1", "--accept", "local-sharing")
    steps.finish()


@pytest.mark.parametrize("use", ["os.path.exists(name)", "os.close(os.open(name, os.O_CREAT)); os.remove(name)"],
                         ids=["sought", "made"])
def test_ever_new_names_in_a_common_directory_bar_no_move(ferry, hosts, use):
    hosts.stage(hosts.names, "mkdir user")
    steps = start_beside(ferry, hosts, "os.environ['HOME'] = f'{disk}/user'\n"
                                       f"for step in range(140_000): name = f'{{disk}}/user/{{step}}'; {use}")
    hosts.stage(["host1"], "touch user/139999")
    move_and_compare(ferry, hosts, steps, ["host1", "host2"])


def test_ranks_return_to_directories_below_one_that_they_have_made(ferry, hosts):
    make = "os.makedirs(f'{disk}/job/{rank}'); open(f'{disk}/job/{rank}/part', 'w').close()"
    steps = start_beside(ferry, hosts, f"barrier()\nfor turn in 0, 1:\n if rank == turn: {make}\n barrier()", ranks=2)
    for node in "host1", "host0":
        steps.job.move([0, 1], node)
    steps.finish()


@pytest.mark.parametrize("directory", ["run", "."])
def test_a_node_that_ranks_have_left_takes_other_ranks(ferry, hosts, directory):
    hosts.stage(hosts.names, "mkdir run")
    step = f"os.chdir(f'{{disk}}/{directory}'); os.makedirs(f'out{{rank}}/a'); "
    step += "logs = [open(name, 'w') for name in (f'out{rank}/a/log', f'log{rank}')]"
    check = (f"{LIBC}assert os.path.exists(f'out{{rank}}/a/log'); seen = os.listdir(); room = ctypes.create_string_buffer(4096); "
             "size = libc.getdents64(os.open('.', 0), room, 4096); seen.append(room.raw[:size]); "
             "libc.nftw(b'.', ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_char_p)(lambda path: seen.append(path) or 0), 8, 0); "
             "assert 'ferry' not in str(seen) and str(seen).count(f'out{rank}') == 5, seen")
    steps = start_beside(ferry, hosts, "pass", step, check, ranks=3, options=["--independent-ranks"])
    steps.job.move([2], "host1")
    steps.advance()
    steps.job.move([0, 1], "host2")
    steps.job.move([2], "host0")
    steps.finish()


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")
def test_a_busy_disk_of_the_nodes_own_on_fuse_is_not_taken_for_a_shared_one(ferry, hosts):
    for name in hosts.names:
        hosts.stage([name], "mkdir ssd scratch")
        hosts.shell(name, "bindfs ssd scratch >/dev/null")
    hosts.run_options += ["--accept", "fuse"]
    steps = start_beside(ferry, hosts, "open(f'{disk}/scratch/log', 'w').close()")
    hosts.shell("host0", "touch scratch")
    hosts.shell("host1", "touch scratch/other")
    moved = steps.job.ferry("move", 0, "--to", "host1")
    steps.finish()
    assert "--accept local-files" in moved.stderr


def test_a_shared_directory_on_fuse_that_changes_all_the_time_bars_no_move(ferry, served):
    ferry.make_directory(served.server / "out")
    touching = "import os; open('log', 'w'); print('open', flush=True)\nwhile True: os.utime('.'); os.utime('log')"
    writer = ferry.spawn("/usr/bin/python3", "-c", touching, cwd=served.server / "out")
    writer.wait_for_output("open")
    steps = Steps(ferry, served.hosts, f"open('{served.directory}/out/log').close()", "pass")
    steps.move("host1", "host0", "host1")
    writer.process.kill()
    steps.finish()


def test_large_input_of_equal_size_and_time_is_not_taken_for_the_ranks(ferry, hosts):
    for name in hosts.names:
        hosts.stage([name], f"echo {name} >grid; truncate -s 65M grid; touch -d @1 grid")
    steps = Steps(ferry, hosts, "pass", "pass")
    move_and_compare(ferry, hosts, steps)


@pytest.mark.parametrize("method", ["auto", "stop-and-copy"])
@pytest.mark.parametrize("use", ["pass", "file = open('grid')"], ids=["unused", "open"])
def test_large_input_is_sent_before_the_freeze(ferry, hosts, use, method):
    for name, text in zip(hosts.names, "aba"):
        hosts.stage([name], f"truncate -s 200M grid; echo {text} >>grid; touch -d @1 grid")
    steps = Steps(ferry, hosts, use, "assert open('grid', 'rb').read() == bytes(200 << 20) + b'a\\n'")
    hosts.holds.arm("source.flush")
    move = ferry.spawn(FERRY, "move", 0, "--to", "host1", "--method", method, inside=steps.job.inside)
    hosts.holds.wait("source.flush")
    assert hosts.shell("host1", "md5sum <$(echo .ferry-store-*/tree/grid)") == hosts.shell("host0", "md5sum <grid")
    hosts.holds.release("source.flush")
    move.wait().ok()
    steps.finish()


def test_the_file_that_mpich_makes_and_removes_bars_no_move(ferry, hosts):
    for name in hosts.names:
        hosts.network.make_private(name, "/dev/shm")
    use = LIBC + "os.close(libc.shm_open(b'/mpich_shm_1_0', os.O_CREAT | os.O_RDWR, 0o600)); libc.shm_unlink(b'/mpich_shm_1_0')"
    steps = start_beside(ferry, hosts, f"if rank == 0: {use}", ranks=2, options=["--independent-ranks"])
    steps.move("host1")
    steps.finish()


@pytest.mark.parametrize("kind", ["directory", "log"])
def test_input_that_no_rank_has_used_yet_is_the_same_after_a_move(ferry, hosts, kind):
    hosts.stage(hosts.names, "mkdir in")
    hosts.stage(["host0"], "echo 1 >in/tides")
    if kind == "log":
        ferry.spawn("sh", "-c", "exec 7>>in/tides; echo open; exec sleep 1000",
                    inside=hosts.network.inside("host0")).wait_for_output("open")
    steps = start_beside(ferry, hosts, "os.chdir(f'{disk}/in')" if kind == "log" else "pass",
                         "print('found', os.path.exists(f'{disk}/in/tides'))")
    steps.move("host1")
    steps.finish()
    assert "found True" in steps.job.stdout
