"""A rank shares a file of a real NFS server with a process outside the job, or writes there unseen."""

import subprocess

import pytest

from test_nfs_data_safety import VERSIONS, WRITE_THROUGH_MAPPING, count_on_server, scripted
from test_nfs_stalls import stall

LAYOUT = "-n", 1, "--spares", 1


def start_outsider(ferry, hosts, host, directory, script):
    """Returns when the script has called `wait`, which ends with the file `enough`. Its output goes to `said`."""
    (ferry.root / "outsider.py").write_text(f"""
import fcntl, mmap, os, time
def wait(meanwhile=lambda: time.sleep(0.1)):
    open("{ferry.root}/waits", "w").close()
    while not os.path.exists("{ferry.root}/enough"):
        meanwhile()
{script}
""")
    root = ferry.root
    hosts.shell(host, f"(python3 {root}/outsider.py; touch {root}/ended) </dev/null >{root}/said 2>&1 &\n"
                      f"until test -e {root}/waits -o -e {root}/ended; do sleep 0.1; done", cwd=directory)


def end_outsider(ferry, hosts):
    (ferry.root / "enough").touch()
    return hosts.shell("head", f"until test -e {ferry.root}/ended; do sleep 0.1; done; cat {ferry.root}/said").strip()


@VERSIONS
def test_a_removed_file_stays_the_one_that_another_machine_has_open(ferry, site, version):
    hosts = site(2)
    directory = hosts.nfs(version)
    ranks = scripted(ferry, hosts, directory, *LAYOUT)
    ranks.must(0, "file = open('table', 'w+b', 0); file.write(b'old'); fcntl.lockf(file, fcntl.LOCK_EX)")
    ranks.must(0, "import mmap; pages = mmap.mmap(file.fileno(), 0)")
    start_outsider(ferry, hosts, "head", directory, """
file = os.open("table", os.O_RDWR | os.O_DIRECT)
wait()
print(os.pread(file, 3, 0).decode())
os.pwrite(file, b"new", 0)""")
    ranks.must(0, "os.remove('table')")
    for host in "host1", "host0", "host1":
        ranks.job.move([0], host)
    ranks.must(0, "pages[:] = b'two'; pages.close(); os.fsync(file.fileno())")
    assert end_outsider(ferry, hosts) == "two"
    ranks.job.move([0], "host0")
    assert ranks.run(0, "result = os.pread(file.fileno(), 3, 0).decode()") == "new"
    ranks.must(0, "file.close()")
    ranks.job.wait_for(lambda: hosts.shell("head", "ls -A", cwd=hosts.exported) == "", "the hidden names to go")
    ranks.finish()


@VERSIONS
@pytest.mark.parametrize("call", ["flock", "lockf"])
def test_a_stranger_never_gets_an_exclusive_lock_that_moves(ferry, site, version, call):
    hosts = site(2)
    directory = hosts.nfs(version)
    ranks = scripted(ferry, hosts, directory, *LAYOUT)
    ranks.must(0, f"file = open('data', 'a+'); fcntl.{call}(file, fcntl.LOCK_EX)")
    start_outsider(ferry, hosts, "head", directory, f"""
file = open("data", "a+")
def try_lock():
    try:
        fcntl.{call}(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        print("got it")
        fcntl.{call}(file, fcntl.LOCK_UN)
    except BlockingIOError:
        pass
wait(try_lock)""")
    for host in "host1", "host0", "host1", "host0":
        ranks.job.move([0], host)
    assert end_outsider(ferry, hosts) == ""
    ranks.finish()


def test_an_outside_writer_refuses_the_drain_of_a_group_that_writes_one_file(ferry, site):
    hosts = site(2)
    directory = hosts.nfs(4)
    ranks = scripted(ferry, hosts, directory, "-n", 2, "--spares", 1)
    for rank in 0, 1:
        ranks.must(rank, "file = open('log', 'ab', 0); file.write(b'A')")
    start_outsider(ferry, hosts, "host0", directory, "file = open('log', 'a'); wait()")
    assert "/log, which process " in ranks.job.ferry("drain", "host0").stderr
    assert end_outsider(ferry, hosts) == ""
    ranks.job.drain("host0")
    for rank in 0, 1:
        ranks.must(rank, "file.write(b'A')")
    ranks.finish()
    assert count_on_server(hosts, "log") == 4


def test_an_old_page_that_an_outsider_has_mapped_is_never_read(ferry, site):
    hosts = site(2)
    directory = hosts.nfs(4)
    ranks = scripted(ferry, hosts, directory, *LAYOUT)
    ranks.must(0, "file = open('data', 'w+b', 0); file.write(b'old'); os.fsync(file.fileno())")
    start_outsider(ferry, hosts, "host1", directory,
                   "pages = mmap.mmap(os.open('data', os.O_RDWR), 0); pages.read(); wait()")
    ranks.must(0, "os.pwrite(file.fileno(), b'new', 0)")
    drain = ranks.job.ferry("drain", "host0")
    print(drain.stdout, drain.stderr)
    assert drain.status == 0 or "--accept old-pages" in drain.stderr
    assert ranks.run(0, "result = os.pread(file.fileno(), 3, 0).decode()") == "new"
    assert end_outsider(ferry, hosts) == ""
    ranks.job.drain("host0")
    ranks.finish()


@pytest.mark.parametrize("has_written", [pytest.param(True, marks=pytest.mark.short), False])
def test_a_silent_server_bars_the_loss_of_power_only_if_data_waits_for_it(ferry, site, has_written):
    """The rank opens the file by a raw system call. The source keeps dirty pages for 10 minutes."""
    hosts = site(2)
    directory = hosts.nfs(4)
    hosts.hosts["host0"].change(
        "echo 60000 | tee /proc/sys/vm/dirty_expire_centisecs /proc/sys/vm/dirty_writeback_centisecs; sleep 6",
        undo="echo 3000 >/proc/sys/vm/dirty_expire_centisecs; echo 500 >/proc/sys/vm/dirty_writeback_centisecs")
    ranks = scripted(ferry, hosts, None, *LAYOUT)
    raw_open = f"libc.syscall(2, b'{directory}/restart', os.O_RDWR | os.O_CREAT, 0o644)"
    if has_written:
        ranks.must(0, WRITE_THROUGH_MAPPING.replace('os.open("restart", os.O_RDWR | os.O_CREAT)', raw_open))
    stall(hosts)
    drain = ranks.job.ferry("drain", "host0")
    hosts.hosts["head"].shell("nft flush ruleset")
    assert ranks.job.rank(0)["node"] == "host1"
    if has_written:
        assert drain.status == 1 and "--accept unsynced-mounts" in drain.stderr
        hosts.shell("host0", "ls", cwd=directory)
        ranks.job.drain("host0")
        assert count_on_server(hosts, "restart") == 65536
    else:
        drain.ok()
    ranks.finish()


def test_a_later_static_program_reads_no_old_page_that_an_outside_writer_keeps(ferry, site):
    reader = ferry.root / "reader"
    subprocess.run(["cc", "-static", "-x", "c", "-o", reader, "-"], check=True, text=True, input="""#include <stdio.h>
        int main(void) { char line[8]; return fputs(fgets(line, 8, fopen("data", "r")), stdout) < 0; }""")
    hosts = site(2)
    directory = hosts.nfs(4, "actimeo=1")
    hosts.shell("head", "printf old >data", cwd=directory)
    start_outsider(ferry, hosts, "host1", directory, "file = open('data', 'r+b', 0); file.read(); wait()")
    hosts.shell("head", "printf new | dd of=data conv=notrunc status=none", cwd=directory)
    ranks = scripted(ferry, hosts, directory, *LAYOUT)
    assert ranks.run(0, "result = open('data').read()") == "new"
    ranks.job.drain("host0")
    assert ranks.run(0, f"result = subprocess.check_output('{reader}', text=True)") == "new"
    assert end_outsider(ferry, hosts) == ""
    ranks.finish()
