"""What a rank has written on a node's own disk travels with it, or is refused by name."""

import re
import subprocess

import pytest

from harness import FERRY, program, wait_until
from harness.own_disks import PARTED, OwnDisks, names_seen_by, seen_by
from harness.steps import Steps

LOGGER = program("moves/reopened_log")

# Rank 0 runs its second argument when it is told to.
CONSUMER = """
import os, sys, time
from mpi4py import MPI
def wait_for(name):
    while not os.path.exists(f"{sys.argv[1]}/{name}"):
        time.sleep(0.01)
print("started", flush=True)
wait_for("consume")
if MPI.COMM_WORLD.rank == 0:
    exec(sys.argv[2])
    print("consumed", flush=True)
wait_for("stop")
"""
NAMELESS_FILES = """
import mmap
files = [os.open(".", os.O_TMPFILE | os.O_RDWR) for _ in range(2)]
for file in files:
    os.write(file, os.urandom(3 << 20))
code = mmap.mmap(files[0], 4096, mmap.MAP_PRIVATE, mmap.PROT_READ | mmap.PROT_EXEC)
"""


@pytest.fixture
def hosts(ferry, namespaces):
    return ferry.own(OwnDisks(ferry, 4, slots=2))


def start(ferry, hosts, script=":", accept=PARTED):
    """Two ranks on host0, each after running the script."""
    job = hosts.start(*accept, "-n", 2, "--spares", 3, "sh", "-ec", f'{script}; exec "$@"', "sh",
                      LOGGER, ferry.root / "stop")
    job.wait_for_output("step ")
    return job.wait_running()


def finish(ferry, job):
    job.wait_for_output("step ", job.stdout.count("step ") + 2)
    (ferry.root / "stop").touch()
    assert job.wait().ok().stderr.count("passed") == 2


def files_on(ferry, hosts, name):
    return hosts.network.hosts[name].shell(f"ls -A {ferry.directory}").split()


def refusal(job, node, *options):
    """The reason, which a dry run must give too."""
    dry, real = (job.ferry("move", "--json", 0, "--to", node, *more, *options)
                 for more in (["--dry-run"], []))
    assert dry.status == real.status == 1, (dry, real)
    (planned,), (tried,) = dry.json()["moves"], real.json()["moves"]
    assert planned["outcome"] == tried["outcome"] == "refused"
    return tried["reason"]


def test_parted_ranks_take_their_closed_files_and_the_node_may_lose_power(ferry, hosts):
    job = start(ferry, hosts, "echo ready > prepared.$FERRY_RANK")
    job.move([0], "host1")
    job.drain("host0", "--to", "host2")
    hosts.power_off("host0")
    job.move([1], "host1")
    job.drain("host1", "--to", "host2")
    assert files_on(ferry, hosts, "host1") == []
    hosts.power_off("host1")
    for rank in 0, 1:
        assert names_seen_by(job, rank, ferry.directory) == ["log.0", "log.1", "prepared.0", "prepared.1"]
    finish(ferry, job)


@pytest.mark.parametrize("script, is_right", [
    (": > a$FERRY_RANK; ln a$FERRY_RANK b$FERRY_RANK",
     lambda top: (top / "a0").samefile(top / "b0") and (top / "a0").stat().st_nlink == 2),
    ("mkfifo pipe$FERRY_RANK", lambda top: (top / "pipe0").is_fifo()),
    ("mkdir many$FERRY_RANK; seq -f many$FERRY_RANK/%g 4100 | xargs touch",
     lambda top: sorted(int(path.name) for path in (top / "many0").iterdir()) == list(range(1, 4101))),
], ids=["hard link", "named pipe", "many"])
def test_links_pipes_and_many_files_travel(ferry, hosts, script, is_right):
    job = start(ferry, hosts, script)
    for node in "host1", "host2":
        job.move([0], node)
        assert is_right(seen_by(job, 0, ferry.directory))
    finish(ferry, job)


def test_what_remains_of_a_crowded_directory_travels(ferry, cluster):
    steps = Steps(
        ferry, cluster(2, private_directory=ferry.directory),
        "os.mkdir('out'); [open(f'out/{i:016}', 'w').close() for i in range(12000)]",
        "[os.unlink(f'out/{i:016}') for i in range(1, 11999)]",
        "assert sorted(map(int, os.listdir('out'))) == [0, 11999]")
    steps.move("host1")
    steps.advance()
    steps.move("host0")
    steps.finish()


def test_nothing_is_refused_in_a_directory_that_both_nodes_see(ferry, hosts):
    common = ferry.make_directory(ferry.root / "common")
    job = start(ferry, hosts, f"(cd {common}; echo >> both; ln -s both soft$FERRY_RANK; "
                              "ln both hard$FERRY_RANK; mkdir $FERRY_RANK; "
                              "seq -f $FERRY_RANK/%g 4100 | xargs touch)", accept=())
    job.drain("host0", "--to", "host1")
    assert names_seen_by(job, 0, ferry.directory) == ["log.0", "log.1"]
    finish(ferry, job)


def test_nothing_stays_behind_in_the_working_directory(ferry, hosts):
    hosts.shell("host0", "touch everywhere tides.nc")
    hosts.shell("host1", "touch everywhere")
    job = start(ferry, hosts)
    job.move([0], "host1")
    assert names_seen_by(job, 0, ferry.directory) == ["everywhere", "log.0", "log.1", "tides.nc"]
    finish(ferry, job)
    assert files_on(ferry, hosts, "host1") == ["everywhere"]


def start_consumer(ferry, hosts, script, removal):
    job = hosts.start(*PARTED, "-n", 2, "--spares", 3, "sh", "-ec", f'{script}; exec "$@"', "sh",
                      "/usr/bin/python3", "-c", CONSUMER, ferry.root, removal)
    job.wait_for_output("started", 2)
    return job.wait_running()


def consume(ferry, job):
    (ferry.root / "consume").touch()
    job.wait_for_output("consumed")


def consume_and_return(ferry, job, node="host0", *options):
    consume(ferry, job)
    (move,) = job.move([0], node, *options)["moves"]
    (ferry.root / "stop").touch()
    job.wait().ok()
    return move


def test_an_input_that_the_rank_has_removed_is_not_there_when_it_returns(ferry, hosts):
    hosts.stage(["host0"], "echo data > input")
    steps = Steps(ferry, hosts, "file = open('input')", "file.close(); os.remove('input')", "assert os.listdir() == []")
    steps.move("host1", "host0", "host1")
    steps.advance()
    steps.move("host0")
    steps.finish()
    assert files_on(ferry, hosts, "host0") == []


def test_a_directory_that_the_rank_has_removed_goes_at_home_unless_somebody_has_filled_it(ferry, hosts):
    hosts.shell("host0", "mkdir -m 777 users")
    job = start_consumer(ferry, hosts,
                         "mkdir -p both; [ $FERRY_RANK = 1 ] || mkdir -p cleaned filled own users",
                         "for name in 'both', 'filled', 'own', 'users': os.rmdir(name)")
    job.move([0], "host1")
    hosts.shell("host0", "touch filled/theirs; rmdir cleaned")
    consume(ferry, job)
    job.move([0], "host0")
    assert names_seen_by(job, 0, ferry.directory) == ["cleaned"]
    (ferry.root / "stop").touch()
    job.wait().ok()
    assert hosts.shell("host0", "find . -mindepth 1").split() == ["./filled", "./filled/theirs"]


@pytest.mark.parametrize("hindrance", ["size=4m", "noexec"])
def test_nameless_files_avoid_a_directory_that_would_hinder_them(ferry, hosts, hindrance):
    hosts.network.hosts["host1"].shell(
        f"mount -t tmpfs -o mode=777,{hindrance} private {ferry.directory}")
    job = start_consumer(ferry, hosts, "true", NAMELESS_FILES)
    consume(ferry, job)
    mounts = ["--accept", "mounts"] if hindrance == "noexec" else []
    assert "linkat cannot name it" in refusal(job, "host1", *mounts)
    consume_and_return(ferry, job, "host1", "--accept", "nameless-files", *mounts)


def test_a_closed_file_does_not_replace_a_strangers(ferry, hosts):
    job = start(ferry, hosts)
    hosts.network.hosts["host1"].shell(f"cd {ferry.directory}; echo theirs > log.0; chmod 666 log.0")
    job.move([0], "host1")
    finish(ferry, job)
    assert hosts.shell("host1", "cat log.0") == "theirs\n"


@pytest.mark.parametrize("directory", [".", "$TMPDIR"])
def test_the_destinations_disk_fills_up_in_the_middle_of_a_file(ferry, hosts, directory):
    disk = ferry.directory if directory == "." else ferry.temporary
    destination = hosts.network.hosts["host1"]
    hosts.network.make_private("host1", disk)
    job = start(ferry, hosts, f"head -c 30M /dev/urandom > {directory}/restart.$FERRY_RANK")

    def used_kibibytes():
        return int(destination.shell(f"df --output=used {disk}").split()[1])

    def digest():
        return subprocess.check_output(
            ["md5sum", "restart.0"], cwd=f"/proc/{job.rank(0)['pid']}/root{disk}")

    before = digest()
    move = ferry.spawn(FERRY, "move", "--json", 0, "--to", "host1", "--bandwidth", "10MB/s",
                       inside=job.inside)
    wait_until(lambda: used_kibibytes() > 1024, "the file to begin arriving")
    destination.shell(f"mount -o remount,size=28m {disk}")
    (attempt,) = move.wait().json()["moves"]
    assert attempt["outcome"] == "refused"
    assert re.search("restart.[01]( at the destination)?: No space left", attempt["reason"])
    wait_until(lambda: used_kibibytes() == 0, "the part that arrived to be removed")
    assert job.rank(0)["node"] == "host0"
    job.move([0], "host2")
    assert digest() == before
    finish(ferry, job)


@pytest.mark.parametrize("script", ["mkdir -p a$FERRY_RANK/b/c", "mkdir -p a$FERRY_RANK/b; cd a$FERRY_RANK/b"],
                         ids=["directories", "working directory"])
def test_a_directory_that_the_destination_cannot_create_costs_only_the_move(ferry, hosts, script):
    """The inodes run out after the first pass, so it is the freeze that meets a new directory."""
    job = start_consumer(ferry, hosts, script, "os.makedirs('late/b')")
    hosts.holds.arm("source.flush")
    move = ferry.spawn(FERRY, "move", "--json", 0, "--to", "host1", inside=job.inside)
    hosts.holds.wait("source.flush")
    consume(ferry, job)
    hosts.shell("host1", "mount -o remount,nr_inodes=$(($(df --output=iused . | tail -1) + 1)) .")
    hosts.holds.release("source.flush")
    failed = move.wait()
    assert failed.status == 1 and ("No space left" in failed.stdout or "inodes" in failed.stdout)
    wait_until(lambda: files_on(ferry, hosts, "host1") == [], "the store to be removed")
    hosts.shell("host1", "mount -o remount,nr_inodes=2 .")
    assert "inodes" in refusal(job, "host1")
    consume_and_return(ferry, job, "host2")


def test_a_program_that_a_wrapper_has_staged_may_be_at_the_destination_too(ferry, hosts):
    hosts.network.hosts["host1"].shell(f"cp {LOGGER} {ferry.directory}/staged0")
    job = start(ferry, hosts, 'cp "$1" staged$FERRY_RANK; set -- ./staged$FERRY_RANK "$2"')
    job.move([0], "host1")
    finish(ferry, job)


def test_a_file_travels_that_was_made_after_very_many_others(ferry, hosts):
    """All but the last are removed again."""
    script = ('for i in $(seq 132); do mkdir -p many/$i; seq -f many/$i/%g 1000 | xargs touch; done; '
              ': > last; rm -r many; exec "$@"')
    job = hosts.start("-n", 1, "--spares", 3, "sh", "-c", script,
                      "sh", LOGGER, ferry.root / "stop").wait_running()
    job.wait_for_output("step ")
    job.move([0], "host1")
    assert names_seen_by(job, 0, ferry.directory) == ["last", "log.0"]
    (ferry.root / "stop").touch()
    job.wait().ok()


def test_closed_files_take_none_of_the_destinations_descriptors(ferry, hosts):
    job = start(ferry, hosts, "seq -f $FERRY_RANK.%g 300 | xargs touch")
    ferry.execute("prlimit", f"--pid={hosts.agents['host1'].pid}", "--nofile=300").ok()
    job.move([0], "host1", "--accept", "limits")
    assert len(names_seen_by(job, 0, ferry.directory)) == 602
    finish(ferry, job)


def test_long_paths_travel(ferry, hosts):
    deep = "/".join(["d" * 250] * 14)
    job = start(ferry, hosts, f"mkdir -p {deep}; [ $FERRY_RANK = 1 ] || (cd {deep}; seq 2500 | xargs touch)")
    job.move([0], "host1")
    assert len(names_seen_by(job, 0, ferry.directory / deep)) == 2500
    finish(ferry, job)


REPLACER = """
import os
from mpi4py import MPI
while not os.path.exists("stop"):
    with open("draft", "w") as draft:
        draft.write("state")
    os.replace("draft", "restart")
    os.symlink("restart", "next")
    os.replace("next", "latest")
"""


def test_files_that_are_replaced_all_the_time_do_not_bar_a_node_that_sees_them(ferry):
    job = ferry.start("--local", 2, "--spares", 1, "-n", 1, "/usr/bin/python3", "-c", REPLACER)
    job.wait_running().wait_for((ferry.directory / "latest").is_symlink, "the files")
    for turn in range(10):
        job.move([0], f"local{1 - turn % 2}")
    (ferry.directory / "stop").touch()
    job.wait().ok()


@pytest.mark.parametrize("test", ["os.path.isdir('{}')", "os.access('{}/.', os.F_OK)"])
def test_a_new_directory_that_the_rank_has_found_does_not_go_missing(ferry, hosts, test):
    """As when each rank makes a directory unless it exists, and another was first."""
    def make(name):
        ferry.execute("mkdir", name, inside=hosts.network.inside("host0")).ok()
    make("older")
    steps = Steps(ferry, hosts, "pass", f"assert {test.format('older')} and {test.format('out')}",
                  "open('out/result', 'w')")
    make("out")
    steps.advance()
    steps.move("host1")
    steps.finish()


LISTERS = {
    "readdir": "for entry in os.scandir(): time.sleep(0.001)",
    "ftw": "ctypes.CDLL(None).ftw(b'.', ctypes.CFUNCTYPE(ctypes.c_int)(lambda: time.sleep(0.001) or 0), 4)"}


@pytest.mark.parametrize("listing", LISTERS.values(), ids=LISTERS)
def test_a_move_waits_for_a_short_listing_to_end(ferry, hosts, listing):
    steps = Steps(ferry, hosts, "for name in 'ab': open(name, 'w')",
                  f"while not os.path.exists('{ferry.root}/stop'):\n    {listing}\n    time.sleep(0.002)")
    steps.begin_next()
    for node in ["host1", "host2"] * 5:
        moved = steps.job.move([0], node)
        assert len(moved["moves"]) == 1 and not moved["turned_down"]
    (ferry.root / "stop").touch()
    steps.job.wait().ok()
