"""What a rank has written to NFS is on the server after a drain, or the rank hears that it is not.

CONTROL=1 leaves out the moves, and every test must then pass.
"""

import os

import pytest

from harness.scripted_ranks import ScriptedRanks

CONTROL = os.environ.get("CONTROL", "0") != "0"
VERSIONS = pytest.mark.parametrize("version", [3, 4])

# The usual idiom in C: the descriptor is closed as soon as the file is mapped.
WRITE_THROUGH_MAPPING = """
import ctypes
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
fd = os.open("restart", os.O_RDWR | os.O_CREAT)
os.ftruncate(fd, 65536)
start = libc.mmap(None, ctypes.c_size_t(65536), 3, 1, fd, ctypes.c_long(0))
os.close(fd)
ctypes.memset(start, ord("A"), 65536)
libc.munmap(ctypes.c_void_p(start), ctypes.c_size_t(65536))
"""
# The kernel keeps dirty pages for 30 s on a mount that has been written to, and else for 5 s.
EARLIER_OUTPUT = "with open('output', 'wb') as file: file.write(bytes(8 << 20))"
COUNT = "result = open({!r}, 'rb').read().count(b'A')"


def scripted(ferry, hosts, directory, *layout, **options):
    orders = ferry.make_directory(ferry.root / "orders")
    return ScriptedRanks(orders, lambda *words: hosts.start(*layout, *words, cwd=directory, **options))


def drained(ranks, node, *options):
    """A refusal is no failure in these tests."""
    if CONTROL:
        return False
    drain = ranks.job.ferry("drain", node, *options)
    print(drain.stdout, drain.stderr)
    assert drain.status in (0, 1)
    return drain.status == 0


def count_on_server(hosts, name):
    return int(hosts.shell("head", f"tr -cd A <{name} | wc -c", cwd=hosts.exported))


def small_disk(hosts, megabytes, features=""):
    """Exports a file system of that size, and returns where all hosts have mounted it."""
    hosts.nfs(4)
    head, disk, point = hosts.hosts["head"], "/ferry-lab/small", "/ferry-lab/nfs-small"
    head.change(f"modprobe --all loop quota_v2; truncate -s {megabytes}M {disk}.img\n"
                f"mkfs.ext4 -q -m 0 -O ^has_journal{features} {disk}.img; mkdir -p {disk}\n"
                f"mount -o loop{features and ',usrquota'} {disk}.img {disk}; chown user {disk}\n"
                f"exportfs -o rw,root_squash,no_subtree_check,fsid=7 '*:{disk}'",
                undo=f"exportfs -u '*:{disk}'; exportfs -f; umount -l {disk}; rm {disk}.img")
    for guest in hosts.hosts.values():
        guest.change(f"mkdir -p {point}; mount -t nfs -o vers=3 {head.address}:{disk} {point}",
                     undo=f"umount {point}")
    return disk, point


@VERSIONS
def test_a_file_written_through_a_mapping_is_read_back_after_a_move(ferry, site, version):
    hosts = site(2)
    ranks = scripted(ferry, hosts, hosts.nfs(version), "-n", 1, "--spares", 1)
    ranks.must(0, EARLIER_OUTPUT)
    ranks.must(0, WRITE_THROUGH_MAPPING)
    drained(ranks, "host0")
    assert ranks.run(0, COUNT.format("restart")) == "65536"
    ranks.finish()


@pytest.mark.short
def test_an_update_through_a_mapping_is_read_back_after_a_move(ferry, site):
    """The source keeps dirty pages for 10 minutes in place of 30 s, because emulated moves are slow."""
    hosts = site(2)
    directory = hosts.nfs(4)
    hosts.hosts["host0"].change(
        "echo 60000 | tee /proc/sys/vm/dirty_expire_centisecs /proc/sys/vm/dirty_writeback_centisecs; sleep 6",
        undo="echo 3000 >/proc/sys/vm/dirty_expire_centisecs; echo 500 >/proc/sys/vm/dirty_writeback_centisecs")
    hosts.shell("head", "head -c 65536 /dev/zero >restart", cwd=hosts.exported)
    ranks = scripted(ferry, hosts, None, "-n", 1, "--spares", 1)  # so only a note leads to that mount
    ranks.must(0, WRITE_THROUGH_MAPPING.replace("restart", f"{directory}/restart"))
    assert drained(ranks, "host0") or CONTROL
    assert ranks.run(0, COUNT.format(f"{directory}/restart")) == "65536"
    ranks.finish()


@pytest.mark.parametrize("writer", ["rank", "child"])
def test_a_file_written_through_a_mapping_survives_the_loss_of_power(ferry, site, writer):
    hosts = site(2)
    ranks = scripted(ferry, hosts, hosts.nfs(3), "-n", 1, "--spares", 1)
    ranks.must(0, EARLIER_OUTPUT)
    in_child = f"subprocess.run([sys.executable, '-c', {'import os' + WRITE_THROUGH_MAPPING!r}], check=True)"
    ranks.must(0, WRITE_THROUGH_MAPPING if writer == "rank" else in_child)
    if drained(ranks, "host0"):
        hosts.hosts["host0"].power_off()
    else:
        hosts.hosts["host0"].shell("sync")
    ranks.finish()
    assert count_on_server(hosts, "restart") == 65536


@pytest.mark.parametrize("drains, calls", [(1, "os.close(fd)"), (2, "os.fsync(fd); os.close(fd)")],
                         ids=["close", "fsync"])
def test_a_rank_hears_that_its_write_has_failed(ferry, site, drains, calls):
    """The disk is full for a moment. NFS tells the writer so in fsync() or close()."""
    hosts = site(2)
    disk, point = small_disk(hosts, 8)
    ranks = scripted(ferry, hosts, point, "-n", 1, "--spares", 1)
    ranks.must(0, "fd = os.open('restart', os.O_WRONLY | os.O_CREAT)")
    hosts.hosts["head"].shell(f"cat /dev/zero >{disk}/filler || true")
    assert ranks.run(0, "result = os.write(fd, b'A' * 500000)") == "500000"
    hosts.hosts["host0"].shell("sync")  # as the kernel does by itself within 30 s
    hosts.hosts["head"].shell(f"rm {disk}/filler")
    any(drained(ranks, "host0") for _ in range(drains))  # the first says "give the order again"
    heard = ranks.run(0, calls)
    ranks.finish()
    stored = int(hosts.hosts["head"].shell(f"tr -cd A <{disk}/restart | wc -c"))
    assert heard == "OSError" or stored == 500000, f"{calls} succeeded, and {stored} bytes are stored"


@VERSIONS
@pytest.mark.parametrize("use", ["reads", "updates"])
def test_a_rank_finds_its_own_record_beside_another_writer(ferry, site, version, use):
    """Two ranks on two nodes each use only their own 64 KiB of one file. One joins the other."""
    hosts = site(2)
    ranks = scripted(ferry, hosts, hosts.nfs(version), "-n", 2)
    ranks.must(0, "open('records', 'wb').write(b'-' * 131072)")
    for rank in 0, 1:
        ranks.must(rank, "fd = os.open('records', os.O_RDWR); os.pread(fd, 65536, 65536 * rank)")
    ranks.must(1, "os.pwrite(fd, b'A' * 65536, 65536); os.fsync(fd)")
    drained(ranks, "host1")
    if use == "reads":
        assert ranks.run(1, "result = os.pread(fd, 65536, 65536).count(b'A')") == "65536"
    else:
        ranks.must(1, "os.pwrite(fd, b'A', 65536); os.fsync(fd)")
    ranks.finish()
    assert count_on_server(hosts, "records") == 65536


@VERSIONS
def test_a_rank_that_opens_a_file_again_finds_its_own_record(ferry, site, version):
    """As above, but the file is closed during the move."""
    hosts = site(2)
    ranks = scripted(ferry, hosts, hosts.nfs(version), "-n", 2)
    ranks.must(0, "open('records', 'wb').write(b'-' * 131072)")
    ranks.must(0, "fd = os.open('records', os.O_RDWR); os.pread(fd, 131072, 0)")
    ranks.must(1, "fd = os.open('records', os.O_RDWR); os.pwrite(fd, b'A' * 65536, 65536); os.close(fd)")
    assert drained(ranks, "host1") or CONTROL
    assert ranks.run(1, COUNT.format("records")) == "65536"
    ranks.finish()


SET_QUOTA = """
import ctypes, os, struct, sys
limits = struct.pack("8QI4x", int(sys.argv[2]), 0, 0, 0, 0, 0, 0, 0, 1)
assert ctypes.CDLL(None).quotactl(ctypes.c_int(0x800008 << 8), sys.argv[1].encode(), int(sys.argv[3]), limits) == 0
"""


def test_a_tmpdir_on_nfs_is_not_damaged_by_a_quota(ferry, site):
    """The user's quota has room for the rank's TMPDIR once, but not for its copy."""
    point = "/ferry-lab/nfs-small"
    hosts = site(2, agent_env={"TMPDIR": point})
    disk, _ = small_disk(hosts, 64, ",quota")
    hosts.hosts["head"].shell(f'python3 -c "$1" $(findmnt -no SOURCE {disk}) 1000 $(id -u user)', SET_QUOTA)
    ranks = scripted(ferry, hosts, None, "-n", 1, "--spares", 1)
    ranks.must(0, "os.chdir(os.environ['TMPDIR']); f = open('scratch', 'wb'); f.write(b'A' * 700000); f.close()")
    drained(ranks, "host0", "--accept", "mounts")
    assert ranks.run(0, COUNT.format("scratch")) == "700000"
    ranks.finish()


def test_a_rank_moves_although_tmpdir_is_on_nfs(ferry, site):
    hosts = site(2, agent_env={"TMPDIR": "/ferry-lab/nfs4-0"})
    ranks = scripted(ferry, hosts, hosts.nfs(4), "-n", 1, "--spares", 1)
    print(ranks.job.ferry("status").stdout)
    assert drained(ranks, "host0") or CONTROL
    ranks.finish()
