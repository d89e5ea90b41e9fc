"""After a move, a rank's local directories look as they did, whatever the destination has there."""

import os

import pytest

from harness import FERRY
from harness.own_disks import describe_tree, hosts, seen_by  # noqa: F401
from harness.steps import Steps

OWN_FILES = "find . -name '.ferry-store-*' -prune -o -type f -printf '%p %s %T@ %C@\\n' | sort"


def move_and_compare(ferry, hosts, steps, directory=None):
    """To host1, whose own files must stay as they are."""
    directory = directory or ferry.directory
    before = describe_tree(seen_by(steps.job, 0, directory))
    own = hosts.shell("host1", f"cd {directory}; {OWN_FILES}")
    steps.move("host1")
    assert describe_tree(seen_by(steps.job, 0, directory)) == before != {}
    steps.finish()
    assert hosts.shell("host1", f"cd {directory}; {OWN_FILES}") == own


def test_a_large_tree_arrives_to_its_last_file(ferry, hosts):
    """As a Python environment that each node has installed for itself."""
    hosts.stage(["host0", "host1"], "for i in $(seq 10 34); do mkdir $i; (cd $i; seq 1000 | xargs touch); done; echo 1 >34/last")
    hosts.stage(["host1"], "echo 2 >34/last")
    move_and_compare(ferry, hosts, Steps(ferry, hosts, "pass", "pass"))


def test_the_log_of_a_process_outside_the_job_is_no_difference(ferry, hosts):
    for name in "host0", "host1":
        ferry.spawn("sh", "-c", f"exec 7>{name}.out; echo open; exec sleep 1000",
                    inside=hosts.network.inside(name)).wait_for_output("open")
    steps = Steps(ferry, hosts, "pass", "pass")
    steps.move("host1")
    steps.finish()


def start_beside(ferry, hosts, first, *later, ranks=1, options=()):
    """The ranks work in a shared directory. `disk` is the nodes' own."""
    entering = f"disk = os.getcwd(); os.chdir('{ferry.make_directory(ferry.root / 'shared')}')\n"
    return Steps(ferry, hosts, entering + first, *later or ["pass"], ranks=ranks, options=options)


LIBC = "libc = ctypes.CDLL(None); "
# What the source has, and then what the destination has. No rank has used any of it.
STAGED = {
    "missing": ("mkdir -p in/may; touch in/may/2.nc", "mkdir -p in/may"),
    "only there": ("mkdir user", "mkdir user; touch user/day2"),
    "links": ("mkdir -p run/sub data; echo new >data/day2; ln -s data/day2 next; ln -s ../next run; "
              'ln -s "$PWD/data" run; ln -s loop run/loop; ln -s .. run/sub/up', "mkdir data; echo old >data/day2"),
    "link to a directory": ("mkdir -p run data/v2; echo new >data/v2/day2; ln -s data/v2 latest; ln -s ../latest/day2 run/in",
                            "mkdir -p data/v2; echo old >data/v2/day2"),
    "programs": ("mkdir bin lib; cp /bin/true bin/tool; cp /lib/x86_64-linux-gnu/libanl.so.1 lib; echo true >tidy; chmod +x tidy",
                 "mkdir bin lib; cp /bin/false bin/tool; touch lib/libanl.so.1; echo true >tidy"),
    "settings and caches": ("mkdir -p .cache/plot .model; echo 1 | tee .cache/plot/fonts .model/settings >.modelrc",
                            "mkdir -p .cache/plot .model; echo 2 | tee .cache/plot/fonts .model/settings >.modelrc"),
    "equal size and time": ("echo a >grid; truncate -s 65M grid; touch -d @1 grid",
                            "echo b >grid; truncate -s 65M grid; touch -d @1 grid"),
    "mode 1700": ("mkdir -m 1700 box", "mkdir -m 1700 other; touch -d @1 other"),
}


@pytest.mark.parametrize("case", STAGED)
def test_the_rank_keeps_its_own_input_and_so_does_the_destination(ferry, hosts, case):
    for name, script in zip(hosts.names, STAGED[case]):
        hosts.stage([name], script)
    move_and_compare(ferry, hosts, start_beside(ferry, hosts, "pass"))


@pytest.mark.parametrize("target", ["", "/day2"], ids=["directory", "file"])
def test_what_a_link_leads_to_on_another_local_disk_travels(ferry, hosts, target):
    other = ferry.make_directory(ferry.root / "other")
    for name, text in zip(hosts.names, ["new", "old", "new"]):
        hosts.network.make_private(name, other)
        hosts.stage([name], f"echo {text} >{other}/day2; ln -s {other}{target} input")
    steps = Steps(ferry, hosts, "pass", "pass")
    move_and_compare(ferry, hosts, steps, other)


@pytest.mark.parametrize("opening", ["7<>tides", "7>>tides"])
def test_input_that_a_process_outside_the_job_writes_travels(ferry, hosts, opening):
    hosts.stage(["host0"], "echo 1 >tides")
    ferry.spawn("sh", "-c", f"exec {opening}; echo open; exec sleep 1000",
                inside=hosts.network.inside("host0")).wait_for_output("open")
    move_and_compare(ferry, hosts, Steps(ferry, hosts, "open('tides').read()", "pass"))


@pytest.mark.parametrize("mode", ["711", pytest.param("1777", marks=pytest.mark.privileged)])
def test_input_that_no_listing_shows_is_the_same_after_a_move(ferry, hosts, mode):
    for name in hosts.names:
        hosts.shell(name, f"mkdir -m {mode} in; echo {name} >in/grid; chown 1 in/grid")
    read = "assert open(f'{disk}/in/grid').read() == 'host0\\n'"
    steps = start_beside(ferry, hosts, read, read)
    moved = steps.job.ferry("move", 0, "--to", "host1")
    assert moved.status == 0 or f"{ferry.directory}/in" in moved.stderr
    steps.finish()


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


@pytest.mark.parametrize("method", ["auto", "stop-and-copy"])
@pytest.mark.parametrize("use", ["pass", "file = open('grid')"], ids=["unused", "open"])
def test_large_input_is_sent_before_the_freeze(ferry, hosts, use, method):
    hosts.stage(["host0"], "head -c 20M /dev/urandom >grid")
    steps = Steps(ferry, hosts, use, "pass")
    hosts.holds.arm("source.flush")
    move = ferry.spawn(FERRY, "move", 0, "--to", "host2", "--method", method, inside=steps.job.inside)
    hosts.holds.wait("source.flush")
    assert hosts.shell("host2", "md5sum <$(echo .ferry-store-*/tree/grid)") == hosts.shell("host0", "md5sum <grid")
    hosts.holds.release("source.flush")
    move.wait().ok()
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


def test_input_that_an_outsider_replaces_all_the_time_travels(ferry, hosts):
    replacing = ("import os\nfor turn in range(10 ** 9):\n with open('../draft', 'w') as draft: draft.write(str(turn))\n"
                 " os.rename('../draft', 'tides'); turn or print('begun', flush=True)")
    hosts.stage(hosts.names, "mkdir run; echo old >run/tides")
    ferry.spawn("env", "-C", "run", "/usr/bin/python3", "-c", replacing,
                inside=hosts.network.inside("host0")).wait_for_output("begun")
    steps = start_beside(ferry, hosts, "open(f'{disk}/run/tides').read()", "int(open(f'{disk}/run/tides').read())")
    steps.move("host1")
    steps.finish()
