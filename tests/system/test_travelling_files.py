"""What a file that travels keeps, the room that it needs, and what it leaves on its old node."""

import os
import signal

import pytest

from harness import FERRY, program, wait_until
from harness.own_disks import names_seen_by, seen_by
from harness.steps import Steps
from test_local_files import (consume, consume_and_return, files_on, finish, hosts, refusal, start,
                              start_consumer)

FOREIGN_GROUP = 65533

# An ACL, as the kernel stores it, that names the rank's user: its namespace knows no other.
MAKE_FILES = """
import struct
ANYONE = 0xffffffff
ACL = struct.pack("I" + "HHI" * 5, 2, 1, 7, ANYONE, 2, 4, os.getuid(), 4, 0, ANYONE, 16, 4, ANYONE, 32, 0, ANYONE)
for top in "out", os.environ["TMPDIR"] + "/out", os.environ["FERRY_SCRATCH"] + "/out":
    os.makedirs(top + "/sealed")
    with open(top + "/sparse", "wb") as file:
        for offset in 0, 3 << 12, 1 << 20:
            os.pwrite(file.fileno(), b"x", offset)
    with open(top + "/sealed/reserved", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, 1 << 20)
    os.symlink("sparse", top + "/latest")
    os.setxattr(top + "/sparse", "system.posix_acl_access", ACL)
    os.setxattr(top, "system.posix_acl_default", ACL)
    os.chmod(top + "/sealed", 0o555)
    os.utime(top + "/sparse", (1000, 2000))
"""
NAMES = "out", "out/sparse", "out/sealed", "out/sealed/reserved", "out/latest"


def describe(path):
    status = os.lstat(path)
    attributes = {name: os.getxattr(path, name) for name in os.listxattr(path, follow_symlinks=False)}
    found = [status.st_mode, status.st_gid, status.st_mtime_ns, attributes]
    if os.path.islink(path):
        return [*found, os.readlink(path)]
    return found if os.path.isdir(path) else [*found, status.st_atime_ns, status.st_blocks]


def test_files_directories_and_links_keep_their_modes_acls_times_and_holes(ferry, hosts):
    for name in "host0", "host1":
        hosts.network.make_private(name, ferry.temporary)
    job = start_consumer(ferry, hosts, "true", MAKE_FILES)
    consume(ferry, job)

    def describe_all():
        root = f"/proc/{job.rank(0)['pid']}/root"
        return [describe(f"{root}{top}/{name}") for top in (ferry.directory, ferry.temporary, "/var/local/ferry-tmp/0")
                for name in NAMES]

    before = describe_all()
    job.move([0], "host1")
    assert describe_all() == before
    (ferry.root / "stop").touch()
    job.wait().ok()


def test_a_group_that_the_copy_cannot_have_is_a_loss(ferry, hosts):
    if not ferry.unprivileged:
        pytest.skip("root can give any group")
    job = start_consumer(ferry, hosts, "umask 027; touch file$FERRY_RANK", "")
    hosts.network.hosts["host0"].shell(f"chgrp {FOREIGN_GROUP} {ferry.directory}/file0")
    assert f"the group {FOREIGN_GROUP}" in refusal(job, "host1")
    job.move([0], "host1", "--accept", "file-attributes")
    assert seen_by(job, 0, ferry.directory / "file0").stat().st_mode & 0o777 == 0o600
    consume(ferry, job)
    (ferry.root / "stop").touch()
    job.wait().ok()


def test_a_directory_stays_private_where_those_above_it_are_more_open(ferry, hosts):
    ferry.root.chmod(0o755)
    for name, mode in ("host0", 700), ("host1", 755):
        hosts.network.hosts[name].shell(
            f"cd {ferry.directory}; mkdir -m {mode} above; chown --reference={ferry.root} above")
    job = start_consumer(ferry, hosts, "mkdir -m 755 above/open$FERRY_RANK", "")
    job.move([0], "host1")
    assert seen_by(job, 0, ferry.directory / "above").stat().st_mode & 0o777 == 0o700
    assert hosts.shell("host1", "stat -c %a above .ferry-store-*; ls -A above").split() == ["755", "300"]
    consume(ferry, job)
    (ferry.root / "stop").touch()
    job.wait().ok()


def test_a_link_is_replaced_on_a_return_and_must_not_lose_its_target(ferry, hosts):
    first = hosts.network.hosts["host0"]
    first.shell(f"cd {ferry.directory}; touch tides winds")
    job = start_consumer(ferry, hosts, "ln -s tides forcing$FERRY_RANK",
                         "os.remove('forcing0'); os.symlink('winds', 'forcing0')")
    job.move([0], "host1")
    assert seen_by(job, 0, ferry.directory / "forcing0").exists()
    consume_and_return(ferry, job)
    assert first.shell(f"readlink {ferry.directory}/forcing0") == "winds\n"


def test_a_rank_that_empties_its_tmpdir_still_takes_its_files(ferry, hosts):
    job = start(ferry, hosts, "echo early > early$FERRY_RANK; find $TMPDIR -mindepth 1 -delete")
    job.move([0], "host1")
    assert names_seen_by(job, 0, ferry.directory) == ["early0", "early1", "log.0", "log.1"]
    finish(ferry, job)


@pytest.mark.parametrize("directory", [".", "$TMPDIR"])
def test_files_that_fit_only_one_by_one_are_refused_before_the_freeze(ferry, hosts, directory):
    disk = ferry.directory if directory == "." else ferry.temporary
    hosts.network.hosts["host1"].shell(f"mount -t tmpfs -o mode=777,size=3m small {disk}")
    job = start(ferry, hosts, f"for n in 1 2; do head -c 2M /dev/zero > {directory}/$n.$FERRY_RANK; done")
    assert "has room for" in refusal(job, "host1")
    finish(ferry, job)


def test_room_on_a_disk_is_promised_once(ferry, hosts):
    hosts.network.hosts["host1"].shell(f"mount -o remount,size=3m {ferry.directory}")
    job = start(ferry, hosts, "head -c 1M /dev/urandom > restart.$FERRY_RANK")
    hosts.holds.arm("source.freeze")
    first = ferry.spawn(FERRY, "move", 1, "--to", "host1", inside=job.inside)
    hosts.holds.wait("source.freeze")
    assert "has room for" in refusal(job, "host1")
    hosts.holds.release("source.freeze")
    first.wait().ok()
    finish(ferry, job)


def test_a_dry_run_books_room_for_all_the_ranks_of_a_drain_at_once(ferry, hosts):
    hosts.network.hosts["host1"].shell(f"mount -o remount,size=3m {ferry.directory}")
    job = start(ferry, hosts, "head -c 2M /dev/zero > restart.$FERRY_RANK")
    assert "has room for" in job.ferry("drain", "host0", "--to", "host1", "--dry-run").stderr
    finish(ferry, job)


def test_a_rank_is_not_parted_from_another_that_follows_its_output(ferry, hosts):
    hosts.network.hosts["host0"].shell(f"cd {ferry.directory}; touch feed; chown --reference={ferry.root} feed")
    job = start(ferry, hosts, "if [ $FERRY_RANK = 0 ]; then exec 7>> feed; else exec 7< feed; fi", accept=())
    assert "--accept local-sharing" in refusal(job, "host1")
    finish(ferry, job)


def test_a_node_drains_whose_ranks_read_what_one_of_them_has_staged(ferry, hosts):
    job = start(ferry, hosts, "[ $FERRY_RANK = 1 ] || { echo data > draft; mv draft input; }; "
                              "until [ -e input ]; do sleep 0.01; done; exec 7< input", accept=())
    job.drain("host0", "--to", "host1")
    assert len({os.stat(f"/proc/{job.rank(rank)['pid']}/fd/7").st_ino for rank in (0, 1)}) == 1
    finish(ferry, job)


def test_a_store_goes_with_the_last_rank_that_uses_it(ferry, hosts):
    def stores_on(name):
        return [each for each in files_on(ferry, hosts, name) if each.startswith(".ferry-store-")]

    job = start(ferry, hosts, "exec 7> stream$FERRY_RANK; echo input > staged$FERRY_RANK")
    job.move([0, 1], "host1")
    (store,) = stores_on("host1")
    job.move([0], "host2")
    assert stores_on("host1") == [store]
    job.move([1], "host2")
    assert files_on(ferry, hosts, "host1") == [] and len(stores_on("host2")) == 2
    finish(ferry, job)
    assert files_on(ferry, hosts, "host2") == []
    assert {f"{name}{rank}" for name in ("log.", "staged", "stream") for rank in (0, 1)} <= set(files_on(ferry, hosts, "host0"))


# Writes a directory for each step, as OpenFOAM does, and keeps the last three.
STEP_DIRECTORIES = """
import os, shutil, sys
from mpi4py import MPI
step = 0
while not os.path.exists(sys.argv[1]):
    os.mkdir(f"draft{step}")
    with open(f"draft{step}/state", "w") as state:
        state.write(str(step))
    os.rename(f"draft{step}", str(step))
    os.symlink(str(step), "next")
    os.replace("next", "latest")
    shutil.rmtree(str(step - 3), ignore_errors=True)
    assert open("latest/state").read() == str(step)
    assert set(os.listdir()) == {"latest", *map(str, range(max(0, step - 2), step + 1))}
    step += 1
    if step == 100:
        print("under way", flush=True)
"""


def test_a_rank_that_keeps_replacing_its_directories_and_links_moves_and_returns(ferry, hosts):
    job = hosts.start("-n", 1, "--spares", 3, "/usr/bin/python3", "-c", STEP_DIRECTORIES, ferry.root / "stop")
    job.wait_for_output("under way")
    job.wait_running()
    for node in "host1", "host0", "host1", "host0":
        job.move([0], node)
    (ferry.root / "stop").touch()
    job.wait().ok()


def test_a_drained_destination_has_no_file_of_an_aborted_move(ferry, cluster):
    directory = ferry.make_directory(ferry.root / "own")
    nodes = cluster(3, private_directory=directory)
    job = nodes.start("-n", 2, "--spares", 1, "sh", "-c",
                      f'head -c 50M /dev/urandom >{directory}/out; exec "$@"', "sh",
                      program("launch/ends"), "never").wait_running()
    ferry.spawn(FERRY, "move", 1, "--to", "host2", "--bandwidth", "1MB/s", inside=job.inside)
    arrived = lambda: nodes.network.hosts["host2"].shell(f"ls -A {directory}")
    wait_until(arrived, "the file to begin to arrive")
    nodes.agents["host1"].process.send_signal(signal.SIGSTOP)  # so that it cannot end the stream
    job.drain("host2")
    assert arrived() == ""
    nodes.agents["host1"].process.send_signal(signal.SIGCONT)
    (ferry.directory / "stop").touch()
    job.wait().ok()


def test_files_in_a_directory_that_the_rank_cannot_enter_refuse_the_move(ferry, cluster):
    if not ferry.unprivileged:
        pytest.skip("root enters every directory")
    steps = Steps(ferry, cluster(2, private_directory=ferry.directory),
                  "os.mkdir('out'); open('out/log', 'w').close(); os.chmod('out', 0o600)",
                  "os.chmod('out', 0o700)", "os.stat('out/log')")
    assert f"{ferry.directory}/out" in steps.job.ferry("move", 0, "--to", "host1").stderr
    steps.advance()
    steps.move("host1")
    steps.finish()


def test_an_old_copy_goes_from_a_directory_that_has_become_read_only(ferry, cluster):
    steps = Steps(ferry, cluster(2, private_directory=ferry.directory),
                  "os.mkdir('out'); open('out/log', 'w').close()", "os.chmod('out', 0o555)",
                  "assert os.listdir('out') == ['log'] and os.stat('out').st_mode == 0o40555")
    steps.move("host1")
    steps.advance()
    steps.move("host0")
    steps.finish()


def test_no_outdated_file_stays_in_a_read_only_directory_of_the_first_node(ferry, hosts):
    steps = Steps(ferry, hosts, "os.mkdir('out'); open('out/a', 'w').close(); open('out/b', 'w').close();"
                                "os.chmod('out', 0o555)",
                  "for name in 'ab':\n with open(f'out/{name}', 'w') as file: print(name, file=file)")
    steps.job.drain("host0")
    steps.finish()
    assert hosts.shell("host0", "stat -c %a out; ls -A out; cat out/a out/b").split() == ["555", "a", "b", "a", "b"]


def test_a_directory_that_is_renamed_during_a_second_stay_is_still_the_ranks(ferry, cluster):
    steps = Steps(ferry, cluster(2, private_directory=ferry.directory), "os.mkdir('draft')",
                  "os.rename('draft', 'out')", "os.chmod('out', 0o710); os.utime('out', (1000, 2000))",
                  "status = os.stat('out'); assert (status.st_mode, status.st_mtime) == (0o40710, 2000)")
    steps.move("host1", "host0")
    steps.advance()
    steps.move("host1")
    steps.advance()
    steps.move("host0")
    steps.finish()


def test_the_ranks_own_directory_is_not_made_again_for_it(ferry, cluster):
    steps = Steps(ferry, cluster(2, private_directory=ferry.directory), "os.makedirs('out/inner')",
                  "os.rename('out', 'old'); os.mkdir('out'); assert os.system('mkdir out/inner/new') != 0")
    steps.move("host1", "host0", "host1")
    steps.finish()


REMOVED_DIRECTORIES = {
    "read-only": ("os.makedirs('out/inner'); open('out/inner/log', 'w').close(); os.chmod('out', 0o555)",
                  "os.chmod('out', 0o755); shutil.rmtree('out')", "pass", "out"),
    "in a read-only one": ("os.makedirs('out/inner')", "os.rmdir('out/inner'); os.chmod('out', 0o555)",
                           "pass", "out/inner"),
    "in one that cannot be entered": ("os.makedirs('out/inner'); open('out/inner/log', 'w').close()",
                                      "shutil.rmtree('out/inner'); os.chmod('out', 0o400)", "pass",
                                      "out/inner"),
    "a file for a while": ("os.mkdir('out')", "os.rmdir('out'); open('out', 'w').close()",
                           "os.unlink('out')", "out")}


@pytest.mark.parametrize("case", REMOVED_DIRECTORIES)
def test_a_removed_directory_does_not_come_back(ferry, cluster, case):
    *changes, path = REMOVED_DIRECTORIES[case]
    steps = Steps(ferry, cluster(3, private_directory=ferry.directory), *changes,
                  f"assert '{os.path.basename(path)}' not in os.listdir('./{os.path.dirname(path)}')")
    for node in "host1", "host2", "host0":
        steps.move(node)
        steps.advance()
    steps.finish()


def test_a_file_that_a_raw_call_has_made_with_o_tmpfile_and_o_excl_gets_no_name(ferry, cluster):
    steps = Steps(ferry, cluster(2, private_directory=ferry.directory),
                  "libc = ctypes.CDLL(None); file = libc.syscall(2, b'.', os.O_TMPFILE | os.O_EXCL | os.O_RDWR, 0o600)",
                  "print('linkat', libc.linkat(-100, b'/proc/self/fd/%d' % file, -100, b'name', 0x400))")
    assert "--accept nameless-files" in steps.job.ferry("move", 0, "--to", "host1").stderr
    steps.finish()
    assert "linkat -1" in steps.job.stdout


def test_a_move_within_an_open_with_o_tmpfile_is_neither_refused_nor_wrong(ferry, cluster):
    loop = """
import threading
libc, named = ctypes.CDLL(None), []
def try_names():
    while threading.main_thread().is_alive():
        file = os.open('.', os.O_TMPFILE | os.O_EXCL | os.O_RDWR)
        if libc.linkat(-100, b'/proc/self/fd/%d' % file, -100, b'name', 0x400) == 0: named.append(file)
        os.close(file)
threading.Thread(target=try_names).start()"""
    steps = Steps(ferry, cluster(2, private_directory=ferry.directory), loop, "assert not named")
    steps.move(*4 * ["host1", "host0"])
    steps.finish()
