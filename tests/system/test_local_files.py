"""What a rank has written on a node's own disk travels with it, or is refused by name."""

import subprocess

import pytest

from harness import FERRY, program, wait_until
from harness.own_disks import PARTED, WITHOUT_OLD_COPIES, OwnDisks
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


def test_each_rank_takes_its_own_closed_files_and_the_node_may_lose_power(ferry, hosts):
    job = start(ferry, hosts, "echo ready > prepared.$FERRY_RANK")
    job.move([0], "host1")
    job.drain("host0", "--to", "host2", *WITHOUT_OLD_COPIES)
    hosts.power_off("host0")
    assert files_on(ferry, hosts, "host1") == ["log.0", "prepared.0"]
    assert files_on(ferry, hosts, "host2") == ["log.1", "prepared.1"]
    job.move([1], "host1")
    job.drain("host1", "--to", "host2")
    hosts.power_off("host1")
    finish(ferry, job)


@pytest.mark.parametrize("script, name, reason", [
    (": > a$FERRY_RANK; ln a$FERRY_RANK b$FERRY_RANK", "b0", "has made the hard link"),
    ("mkfifo pipe$FERRY_RANK", "pipe0", "named pipe"),
    ("mkdir many$FERRY_RANK; seq -f many$FERRY_RANK/%g 4100 | xargs touch", "many0", "more than 4096"),
], ids=["hard link", "named pipe", "too many"])
def test_what_cannot_travel_is_named_and_moves_once_it_is_removed(ferry, hosts, script, name, reason):
    job = start(ferry, hosts, script)
    given = refusal(job, "host1")
    assert reason in given and f"{ferry.directory}/{name}" in given
    hosts.network.hosts["host0"].shell(f"rm -r {ferry.directory}/{name}")
    job.move([0], "host1")
    finish(ferry, job)


def test_a_crowded_directory_gets_one_note_and_what_remains_of_it_travels(ferry, cluster):
    """Its first files have notes of their own."""
    steps = Steps(
        ferry, cluster(2, private_directory=ferry.directory),
        "os.mkdir('out'); [open(f'out/{i:016}', 'w').close() for i in range(12000)];"
        "assert len(os.listdir('/var/local/ferry-written')) < 5000",
        "[os.unlink(f'out/{i:016}') for i in range(1, 11999)]",
        "assert sorted(map(int, os.listdir('out'))) == [0, 11999]")
    assert "more than 4096" in refusal(steps.job, "host1")
    steps.advance()
    steps.move("host1")
    steps.finish()


def test_nothing_is_refused_in_a_directory_that_both_nodes_see(ferry, hosts):
    common = ferry.make_directory(ferry.root / "common")
    job = start(ferry, hosts, f"(cd {common}; echo >> both; ln -s both soft$FERRY_RANK; "
                              "ln both hard$FERRY_RANK; mkdir $FERRY_RANK; "
                              "seq -f $FERRY_RANK/%g 4100 | xargs touch)", accept=())
    job.drain("host0", "--to", "host1")
    assert files_on(ferry, hosts, "host1") == ["log.0", "log.1"]
    finish(ferry, job)


def test_what_would_stay_behind_in_the_working_directory_is_named(ferry, hosts):
    hosts.shell("host0", "touch everywhere tides.nc")
    hosts.shell("host1", "touch everywhere")
    job = start(ferry, hosts)
    assert f"the destination lacks {ferry.directory}/tides.nc," in refusal(job, "host1")
    hosts.shell("host1", "touch tides.nc")
    job.move([0], "host1")
    finish(ferry, job)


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


def test_an_input_whose_copy_is_gone_stays_on_its_node_and_is_named(ferry, hosts):
    hosts.network.hosts["host0"].shell(f"cd {ferry.directory}; echo data > input; chown --reference={ferry.root} input")
    job = start_consumer(ferry, hosts, "exec 7< input", "os.close(7); os.remove('input')")
    job.move([0], "host1")
    assert job.move([0], "host0")["moves"][0]["warning"] == ""
    job.move([0], "host1")
    consume(ferry, job)
    assert f"only the destination has {ferry.directory}/input," in refusal(job, "host0")
    consume_and_return(ferry, job, "host0", "--accept", "local-files")
    assert files_on(ferry, hosts, "host0") == ["input"]


def test_a_return_removes_only_directories_that_were_the_ranks_alone(ferry, hosts):
    first, second = (hosts.network.hosts[name] for name in ("host0", "host1"))
    first.shell(f"mkdir -m 777 {ferry.directory}/users")
    job = start_consumer(ferry, hosts,
                         "mkdir -p both; [ $FERRY_RANK = 1 ] || mkdir -p cleaned filled own users",
                         "for name in 'both', 'filled', 'own', 'users': os.rmdir(name)")
    job.move([0], "host1")
    first.shell(f"touch {ferry.directory}/filled/theirs")
    second.shell(f"rmdir {ferry.directory}/cleaned")
    consume(ferry, job)
    for name in "users", "filled", "both":
        assert f"still has the directory {ferry.directory}/{name}," in refusal(job, "host0")
        first.shell(f"mv {ferry.directory}/{name} {ferry.directory}/{name}.aside")
    first.shell(f"cd {ferry.directory}; for name in users filled both; do mv $name.aside $name; done")
    consume_and_return(ferry, job, "host0", "--accept", "removed-files")
    assert files_on(ferry, hosts, "host0") == ["both", "filled", "users"]


@pytest.mark.parametrize("hindrance", ["size=4m", "noexec"])
def test_nameless_files_avoid_a_directory_that_would_hinder_them(ferry, hosts, hindrance):
    hosts.network.hosts["host1"].shell(
        f"mount -t tmpfs -o mode=777,{hindrance} private {ferry.directory}")
    job = start_consumer(ferry, hosts, "true", NAMELESS_FILES)
    consume(ferry, job)
    assert "linkat cannot name it" in refusal(job, "host1")
    consume_and_return(ferry, job, "host1", "--accept", "nameless-files")


def test_a_closed_file_does_not_replace_a_strangers(ferry, hosts):
    job = start(ferry, hosts)
    hosts.network.hosts["host1"].shell(f"cd {ferry.directory}; echo theirs > log.0; chmod 666 log.0")
    moved = job.ferry("move", "--json", 0, "--to", "host1")
    assert moved.status == 1 and f"different file at {ferry.directory}/log.0" in moved.stdout
    finish(ferry, job)


@pytest.mark.parametrize("directory", [".", "$TMPDIR"])
def test_the_destinations_disk_fills_up_in_the_middle_of_a_file(ferry, hosts, directory):
    disk = ferry.directory if directory == "." else ferry.temporary
    destination = hosts.network.hosts["host1"]
    hosts.network.make_private("host1", disk)
    job = start(ferry, hosts, f"head -c 30M /dev/urandom > {directory}/restart.$FERRY_RANK")

    def used_kibibytes():
        return int(destination.shell(f"df --output=used {disk}").split()[1])

    def digest():
        inside = ferry.directory if directory == "." else "/var/local/ferry-tmp/0"
        return subprocess.check_output(
            ["md5sum", "restart.0"], cwd=f"/proc/{job.rank(0)['pid']}/root{inside}")

    before = digest()
    move = ferry.spawn(FERRY, "move", "--json", 0, "--to", "host1", "--bandwidth", "10MB/s",
                       inside=job.inside)
    wait_until(lambda: used_kibibytes() > 1024, "the file to begin arriving")
    destination.shell(f"mount -o remount,size=28m {disk}")
    (attempt,) = move.wait().json()["moves"]
    assert attempt["outcome"] == "aborted" and "restart.0: No space left" in attempt["reason"]
    wait_until(lambda: used_kibibytes() == 0, "the part that arrived to be removed")
    assert job.rank(0)["node"] == "host0"
    job.move([0], "host2")
    assert digest() == before
    finish(ferry, job)


@pytest.mark.parametrize("script", ["mkdir -p a$FERRY_RANK/b/c", "mkdir -p a$FERRY_RANK/b; cd a$FERRY_RANK/b"],
                         ids=["directories", "working directory"])
def test_a_directory_that_the_destination_cannot_create_costs_only_the_move(ferry, hosts, script):
    destination = hosts.network.hosts["host1"]
    job = start_consumer(ferry, hosts, script, "")
    hosts.holds.arm("source.freeze")
    move = ferry.spawn(FERRY, "move", "--json", 0, "--to", "host1", inside=job.inside)
    hosts.holds.wait("source.freeze")
    destination.shell(f"mount -o remount,nr_inodes=2 {ferry.directory}")
    hosts.holds.release("source.freeze")
    assert "cannot create the directory" in move.wait().stdout
    wait_until(lambda: files_on(ferry, hosts, "host1") == [], "the first directory to be removed")
    assert "inodes" in refusal(job, "host1")
    consume_and_return(ferry, job, "host2")


def test_a_program_that_a_wrapper_has_staged_may_be_at_the_destination_too(ferry, hosts):
    hosts.network.hosts["host1"].shell(f"cp {LOGGER} {ferry.directory}/staged0")
    job = start(ferry, hosts, 'cp "$1" staged$FERRY_RANK; set -- ./staged$FERRY_RANK "$2"')
    job.move([0], "host1")
    finish(ferry, job)


def test_a_rank_that_could_not_note_a_file_is_refused(ferry, hosts):
    """No directory is crowded, so each file has a note. All but the last are removed again."""
    script = ('for i in $(seq 132); do mkdir -p many/$i; seq -f many/$i/%g 1000 | xargs touch; done; '
              ': > unnoted; rm -r many; exec "$@"')
    job = hosts.start("-n", 1, "--spares", 3, "sh", "-c", script,
                      "sh", LOGGER, ferry.root / "stop").wait_running()
    assert "notes of its files have overflowed" in job.ferry("move", "--json", 0, "--to", "host1").stdout
    (ferry.root / "stop").touch()
    job.wait().ok()


def test_arriving_files_leave_the_destination_some_descriptors(ferry, hosts):
    job = start(ferry, hosts, "seq -f $FERRY_RANK.%g 300 | xargs touch")
    for name, limit in ("host1", 300), ("host2", 500):
        ferry.execute("prlimit", f"--pid={hosts.agents[name].pid}", f"--nofile={limit}").ok()
    lower = "--accept", "limits"
    refused = job.ferry("move", "--json", 0, "--to", "host1", *lower).stdout
    assert "takes a descriptor" in refused and "ulimit -Hn" in refused
    job.move([0], "host2", *lower)
    assert files_on(ferry, hosts, "host1") == [] and len(files_on(ferry, hosts, "host2")) == 301
    finish(ferry, job)


def test_a_list_of_files_that_no_message_holds_is_refused(ferry, hosts):
    deep = "/".join(["d" * 250] * 14)
    job = start(ferry, hosts, f"mkdir -p {deep}; [ $FERRY_RANK = 1 ] || (cd {deep}; seq 2500 | xargs touch)")
    assert "the list of its files" in job.ferry("move", "--json", 0, "--to", "host1").stdout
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
    for name in "older", "out":
        assert f"lacks {ferry.directory}/{name}," in refusal(steps.job, "host1")
        hosts.stage(["host1"], f"mkdir {name}")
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
