"""A rank moves only if the local directories in which it works will look the same afterwards."""

import os
import time
from pathlib import Path

import pytest

from harness import FERRY, program, wait_until
from harness.own_disks import hosts  # noqa: F401
from harness.steps import Steps


def test_a_large_tree_is_compared_to_its_last_file(ferry, hosts):
    """As a Python environment that each node has installed for itself."""
    hosts.stage(["host0", "host1"], "for i in $(seq 10 34); do mkdir $i; (cd $i; seq 1000 | xargs touch); done; echo 1 >34/last")
    hosts.stage(["host1"], "echo 2 >34/last")
    steps = Steps(ferry, hosts, "pass", "pass")
    assert f"different file at {ferry.directory}/34/last" in steps.job.refusal(0, "host1")
    hosts.stage(["host1"], "echo 1 >34/last; mkdir 34/__pycache__")
    steps.move("host1")
    steps.finish()


def test_the_log_of_a_process_outside_the_job_is_no_difference(ferry, hosts):
    for name in "host0", "host1":
        ferry.spawn("sh", "-c", f"exec 7>{name}.out; echo open; exec sleep 1000",
                    inside=hosts.network.inside(name)).wait_for_output("open")
    steps = Steps(ferry, hosts, "pass", "pass")
    steps.move("host1")
    steps.finish()


def test_stale_copies_wait_above_the_ranks_directories(ferry, hosts):
    hosts.stage(hosts.names, "mkdir run")
    job = hosts.start("-n", 1, "--spares", 2, "env", "-C", "run", "sh", "-ec", 'echo data >out; exec "$@"', "sh",
                      program("launch/ends"), "never").wait_running()
    job.drain("host0", "--to", "host1")
    assert hosts.shell("host0", "ls -A run; cat .ferry-stale-*/.ferry-stale-*-out") == "data\n"
    job.ferry("undrain", "host0").ok()
    job.move([0], "host0")
    assert hosts.shell("host0", "find . -mindepth 1").split() == ["./run", "./run/out"]
    job.ferry("stop")
    job.wait()


def start_beside(ferry, hosts, first, *later, ranks=1):
    """The ranks work in a shared directory. `disk` is the nodes' own."""
    entering = f"disk = os.getcwd(); os.chdir('{ferry.make_directory(ferry.root / 'shared')}')\n"
    return Steps(ferry, hosts, entering + first, *later or ["pass"], ranks=ranks)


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
def test_a_directory_that_the_c_library_has_listed_is_compared(ferry, hosts, listing):
    hosts.stage(hosts.names, "mkdir -p in/may")
    hosts.stage(["host0"], "touch in/may/2.nc")
    steps = start_beside(ferry, hosts, listing)
    assert f"lacks {ferry.directory}/in/may/2.nc," in steps.job.refusal(0, "host1")
    steps.finish()


@pytest.mark.parametrize("links", ["ln -s ../data/day2 run", 'ln -s "$PWD/data" run', "ln -s data/day2 next; ln -s ../next run",
                                   "ln -s ../data/day2 run; ln -s loop run/loop; ln -s .. run/sub/up"],
                         ids=["file", "directory", "chain", "loops"])
def test_what_a_link_leads_to_is_compared_before_it_is_opened(ferry, hosts, links):
    hosts.stage(hosts.names, f"mkdir -p run/sub data; echo old >data/day2; {links}")
    hosts.stage(["host0", "host2"], "echo new >data/day2")
    steps = start_beside(ferry, hosts, "os.chdir(f'{disk}/run')")
    assert f"different file at {ferry.directory}/data/day2," in steps.job.refusal(0, "host1")
    steps.move("host2")
    steps.finish()


@pytest.mark.parametrize("target", ["", "/day2"], ids=["directory", "file"])
def test_what_a_link_leads_to_on_another_local_disk_is_compared(ferry, hosts, target):
    other = ferry.make_directory(ferry.root / "other")
    for name, text in zip(hosts.names, ["new", "old", "new"]):
        hosts.network.make_private(name, other)
        hosts.stage([name], f"echo {text} >{other}/day2; ln -s {other}{target} input")
    steps = Steps(ferry, hosts, "pass", "pass")
    assert f"different file at {other}/day2," in steps.job.refusal(0, "host1")
    steps.move("host2")
    steps.finish()


RUNS = {
    "exec": "import subprocess; subprocess.run(f'{disk}/bin/tool', check=True)",
    "search": "os.environ['PATH'] = f'{disk}/none:{disk}/bin'; os.waitpid(os.posix_spawnp('tool', ['tool'], {}), 0)",
    "dlopen": "import _ctypes; _ctypes.dlclose(_ctypes.dlopen(f'{disk}/bin/tool'))",
}


@pytest.mark.parametrize("use", RUNS)
def test_a_program_that_the_rank_has_run_is_compared_but_not_its_directory(ferry, hosts, use):
    original = "/lib/x86_64-linux-gnu/libanl.so.1" if use == "dlopen" else "/bin/true"
    for name in hosts.names:
        hosts.stage([name], f"mkdir bin; cp {original} bin/tool; touch bin/{name}")
    hosts.stage(["host1"], "echo >>bin/tool")
    steps = start_beside(ferry, hosts, RUNS[use])
    assert f"different file at {ferry.directory}/bin/tool," in steps.job.refusal(0, "host1")
    steps.move("host2")
    steps.finish()


def test_a_script_that_cannot_be_run_is_a_difference(ferry, hosts):
    hosts.stage(hosts.names, "echo true >tidy")
    hosts.stage(["host0"], "chmod +x tidy")
    steps = Steps(ferry, hosts, "pass", "pass")
    assert f"different file at {ferry.directory}/tidy," in steps.job.refusal(0, "host1")
    steps.finish()


@pytest.mark.parametrize("opening", ["7<>tides", "7>>tides"])
def test_input_that_a_process_outside_the_job_writes_is_compared(ferry, hosts, opening):
    hosts.stage(["host0"], "echo 1 >tides")
    ferry.spawn("sh", "-c", f"exec {opening}; echo open; exec sleep 1000",
                inside=hosts.network.inside("host0")).wait_for_output("open")
    steps = Steps(ferry, hosts, "open('tides').read()", "pass")
    moved = steps.job.ferry("move", 0, "--to", "host1")
    steps.finish()
    assert f"lacks {ferry.directory}/tides," in moved.stderr


@pytest.mark.parametrize("limit", ["", "ulimit -f 0; "], ids=["filter", "note"])
def test_input_that_a_child_has_read_on_an_earlier_node_is_no_log(ferry, hosts, limit):
    hosts.stage(hosts.names[:2], "echo 1 >tides")
    steps = Steps(ferry, hosts, f"assert os.system('{limit}cat tides') == 0", "pass")
    steps.move("host1")
    ferry.spawn("sh", "-c", "exec 7>>tides; echo open; exec sleep 1000",
                inside=hosts.network.inside("host1")).wait_for_output("open")
    assert f"lacks {ferry.directory}/tides," in steps.job.refusal(0, "host2")
    steps.finish()


@pytest.mark.parametrize("mode", ["711", pytest.param("1777", marks=pytest.mark.privileged)])
def test_input_that_no_listing_shows_is_compared(ferry, hosts, mode):
    for name in hosts.names:
        hosts.shell(name, f"mkdir -m {mode} in; echo {name} >in/grid; chown 1 in/grid")
    steps = start_beside(ferry, hosts, "open(f'{disk}/in/grid').read()")
    assert f"different file at {ferry.directory}/in/grid," in steps.job.refusal(0, "host1")
    steps.finish()


def test_a_home_directory_that_the_rank_has_listed_is_compared(ferry, hosts):
    hosts.stage(hosts.names, "mkdir user")
    hosts.stage(["host0"], "touch user/day2")
    steps = start_beside(ferry, hosts, "os.environ['HOME'] = f'{disk}/user'; os.listdir(f'{disk}/user')")
    moved = steps.job.ferry("move", 0, "--to", "host1")
    steps.finish()
    assert f"lacks {ferry.directory}/user/day2," in moved.stderr


def test_what_is_below_the_names_in_a_listed_home_directory_bars_no_move(ferry, hosts):
    for name in hosts.names:
        hosts.stage([name], f"mkdir -p user/old far; touch user/old/{name} far/{name}; ln -s ../far user")
    steps = start_beside(ferry, hosts, "os.environ['HOME'] = f'{disk}/user'; os.listdir(f'{disk}/user')")
    hosts.stage(["host1"], "touch user/day2")
    assert f"only the destination has {ferry.directory}/user/day2," in steps.job.refusal(0, "host1")
    steps.move("host2")
    steps.finish()


def test_older_files_in_a_cache_bar_no_drain_and_those_that_the_ranks_have_read_travel(ferry, hosts):
    hosts.stage(["host0"], "mkdir -p .cache/plot; cd .cache/plot; echo 1 >fonts; touch older")
    hosts.stage(["host1"], "mkdir -p .cache/plot; cd .cache/plot; echo 2 >fonts")
    use = "cache = f'{disk}/.cache/plot'; os.makedirs(cache, exist_ok=True); assert open(f'{cache}/fonts').read() == '1\\n'"
    steps = start_beside(ferry, hosts, use + "; open(f'{cache}/new{rank}', 'w').close()", use, ranks=2)
    assert "different file" in steps.job.ferry("drain", "host0", "--to", "host1").stderr
    steps.job.drain("host0", "--to", "host2")
    assert hosts.shell("host2", "ls .cache/plot").split() == ["fonts", "new0", "new1"]
    steps.finish()


def test_a_data_set_in_a_cache_does_not_use_up_the_notes(ferry, hosts):
    """There is room for 32,768 notes of such long paths. The cache is in memory, for speed."""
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
    steps.move(node)
    steps.finish()
    assert [hosts.shell(name, "cat .cache/plot/*") for name in ("host0", node)] == ["22\n", "22\n"]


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
    steps.job.drain("host0", "--to", "host1")
    steps.finish()


@pytest.mark.parametrize("use", ["os.path.exists(name)", "os.close(os.open(name, os.O_CREAT)); os.remove(name)"],
                         ids=["sought", "made"])
def test_ever_new_names_in_a_common_directory_bar_no_move(ferry, hosts, use):
    hosts.stage(hosts.names, "mkdir user")
    steps = start_beside(ferry, hosts, "os.environ['HOME'] = f'{disk}/user'\n"
                                       f"for step in range(140_000): name = f'{{disk}}/user/{{step}}'; {use}")
    hosts.stage(["host1"], "touch user/139999")
    assert f"only the destination has {ferry.directory}/user/139999," in steps.job.refusal(0, "host1")
    steps.move("host2")
    steps.finish()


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
             "assert 'stale' not in str(seen) and str(seen).count(f'out{rank}') == 5, seen")
    steps = start_beside(ferry, hosts, "pass", step, check, ranks=3)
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


def test_large_input_of_equal_size_and_time_is_compared(ferry, hosts):
    for name in hosts.names:
        hosts.stage([name], f"echo {name} >grid; truncate -s 65M grid; touch -d @1 grid")
    steps = Steps(ferry, hosts, "pass", "pass")
    moved = steps.job.ferry("move", 0, "--to", "host1")
    steps.finish()
    assert f"different file at {ferry.directory}/grid," in moved.stderr


@pytest.mark.parametrize("use", ["pass", "file = open('grid')"], ids=["unused", "open"])
def test_large_input_is_read_before_the_freeze(ferry, hosts, use):
    for name, text in zip(hosts.names, "aba"):
        hosts.stage([name], f"truncate -s 200M grid; echo {text} >>grid; touch -d @1 grid")
    settled = time.time() + 2.1  # the digest of a file that has just changed is not kept
    steps = Steps(ferry, hosts, use, "pass")
    wait_until(lambda: time.time() > settled, "the files to age")
    assert f"different file at {ferry.directory}/grid," in steps.job.ferry("move", 0, "--to", "host1").stderr
    hosts.holds.arm("source.freeze")
    move = ferry.spawn(FERRY, "move", 0, "--to", "host2", inside=steps.job.inside)
    hosts.holds.wait("source.freeze")
    agents = [Path(f"/proc/{steps.job.node(name)['pid']}/io") for name in ("host0", "host2")]
    assert all(int(agent.read_text().split()[1]) > 200 << 20 for agent in agents)
    hosts.holds.release("source.freeze")
    move.wait().ok()
    steps.finish()


def test_the_file_that_mpich_makes_and_removes_ties_no_ranks(ferry, hosts):
    for name in hosts.names:
        hosts.network.make_private(name, "/dev/shm")
    use = LIBC + "os.close(libc.shm_open(b'/mpich_shm_1_0', os.O_CREAT | os.O_RDWR, 0o600)); libc.shm_unlink(b'/mpich_shm_1_0')"
    steps = start_beside(ferry, hosts, f"if rank == 0: {use}", ranks=2)
    steps.move("host1")
    steps.finish()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="input-not-yet-used: nothing shows that the file is input")
@pytest.mark.parametrize("kind", ["directory", "log"])
def test_input_that_no_rank_has_used_yet_is_the_same_after_a_move(ferry, hosts, kind):
    hosts.stage(hosts.names, "mkdir in")
    hosts.stage(["host0"], "echo 1 >in/tides")
    if kind == "log":
        ferry.spawn("sh", "-c", "exec 7>>in/tides; echo open; exec sleep 1000",
                    inside=hosts.network.inside("host0")).wait_for_output("open")
    steps = start_beside(ferry, hosts, "os.chdir(f'{disk}/in')" if kind == "log" else "pass",
                         "print('found', os.path.exists(f'{disk}/in/tides'))")
    steps.job.ferry("move", 0, "--to", "host1")
    steps.finish()
    assert "found True" in steps.job.stdout
