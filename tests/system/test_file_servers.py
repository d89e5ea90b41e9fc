"""Each host caches a file server's names and contents. These use FUSE; tests/lab has the kernel's NFS."""

import os
import resource
import shutil
from pathlib import Path
from types import SimpleNamespace

import pytest

from harness import wait_until
from harness.scripted_ranks import ScriptedRanks

C_LIBRARY = "import ctypes; c = ctypes.CDLL(None); c.fopen.restype = ctypes.c_void_p; "
STREAM = C_LIBRARY + "file = ctypes.c_void_p(c.fopen(b'data', b'r+')); c.fseek(file, 0, 2); "
SEEK_TO_END = "file = os.open('data', os.O_RDWR); os.lseek(file, 0, 2); "


def start(ferry, hosts, directory, *layout):
    hosts.run_options = ["--accept", "fuse"]
    orders = ferry.make_directory(ferry.root / "orders")
    return ScriptedRanks(orders, lambda *words: hosts.start(*layout, *words, cwd=directory))


def mount_server(ferry, cluster, options, count=2):
    """The hosts, the served directory, and where each has mounted it with those options."""
    hosts = cluster(count)
    server, directory = (ferry.make_directory(ferry.root / name) for name in ("server", "mounted"))
    for host in hosts.names:
        hosts.network.hosts[host].shell(f"bindfs -o {options} {server} {directory} >/dev/null")
    return hosts, server, directory


def refusal(ranks):
    """Of a move of rank 1 to host1, or an empty text."""
    move = ranks.job.ferry("move", 1, "--to", "host1", "--json", "--dry-run").json()["moves"][-1]
    assert move["outcome"] == "planned" or "--accept nfs-writers" in move["reason"], move
    return move["reason"]


def test_a_group_whose_ranks_write_one_file_moves_whole(ferry, served):
    ranks = start(ferry, served.hosts, served.directory, "-n", 2, "--spares", 1)
    append = "os.pwrite(file, b'line', os.lseek(file, 0, 2))"
    for rank in 0, 1:
        ranks.must(rank, "file = os.open('log', os.O_WRONLY | os.O_CREAT); " + append)
    parting = ranks.job.ferry("move", 1, "--to", "host1", "--accept", "local-sharing")
    assert "--accept nfs-writers" in parting.stderr
    ranks.job.drain("host0")
    for rank in 0, 1:
        ranks.must(rank, append)
    ranks.finish()
    assert (served.server / "log").read_text() == 4 * "line"


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")
def test_writers_that_began_on_different_nodes_may_be_parted_after_a_join(ferry, cluster):
    hosts, server, directory = mount_server(ferry, cluster, "attr_timeout=0", count=3)
    ranks = start(ferry, hosts, directory, "-n", 4, "--ppn", 2, "--slots", 4, "--spares", 1)

    def write_in_turns(first_record):
        for rank in range(4):
            ranks.must(rank, f"os.pwrite(file, b'{rank}', {first_record + rank}); os.fsync(file)")

    for rank in range(4):
        ranks.must(rank, "file = os.open('log', os.O_WRONLY | os.O_CREAT)")
    write_in_turns(0)
    ranks.job.move([2, 3], "host0")
    write_in_turns(4)
    parting = ranks.job.ferry("move", 3, "--to", "host2", "--accept", "local-sharing", "--dry-run")
    assert "--accept nfs-writers" in parting.stderr
    ranks.job.move([2, 3], "host2")
    write_in_turns(8)
    ranks.finish()
    assert (server / "log").read_text() == 3 * "0123"


def outsider(ferry, served, host, statements):
    """A process on that host which stays after the statements."""
    script = f"import mmap, os, signal; os.chdir('{served.directory}'); {statements}; print('done', flush=True); signal.pause()"
    process = ferry.spawn("/usr/bin/python3", "-c", script, inside=served.hosts.network.inside(host))
    process.wait_for_output("done")
    return process


@pytest.mark.parametrize("ending", ["", ".close()"], ids=["open", "closed"])
def test_a_rank_is_not_parted_from_an_outsider_that_writes_its_file(ferry, served, ending):
    ranks = start(ferry, served.hosts, served.directory, "-n", 1, "--spares", 1)
    ranks.must(0, f"file = open('log', 'a'){ending}")
    others = [outsider(ferry, served, "host0", f"file = open({words})") for words in ("'log'", "'other', 'a'")]
    writer = outsider(ferry, served, "host0", "file = open('log', 'a')")
    refused = ranks.job.ferry("drain", "host0")
    assert refused.status == 1 and f"/log, which process {writer.pid} " in refused.stderr
    assert "--accept nfs-writers" in refused.stderr
    writer.process.kill()
    writer.wait()
    ranks.job.drain("host0")
    ranks.finish()
    for process in others:
        process.process.kill()
        process.wait()


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")
@pytest.mark.parametrize("ending", ["", "; file.close()"], ids=["open", "closed"])
def test_only_an_old_page_that_an_outsider_has_mapped_refuses_the_move(ferry, cluster, ending):
    hosts, server, directory = mount_server(ferry, cluster, "kernel_cache")
    ranks = start(ferry, hosts, directory, "-n", 1, "--spares", 1)
    write = "file = open('data', 'r+b', 0); file.seek(5 << 20); file.write(b'{}'); os.utime('data', (1, 1))" + ending
    ranks.must(0, "open('data', 'w').close(); " + write.format("old"))
    mapper = outsider(ferry, SimpleNamespace(hosts=hosts, directory=directory), "host1",
                      "pages = mmap.mmap(os.open('data', 0), 0, prot=mmap.PROT_READ); pages.read()")
    ranks.job.move([0], "host1")
    ranks.job.move([0], "host0")
    ranks.must(0, write.format("new"))
    refused = ranks.job.ferry("move", 0, "--to", "host1")
    assert f"old pages of {directory}/data" in refused.stderr and "--accept old-pages" in refused.stderr
    mapper.process.kill()
    mapper.wait()
    ranks.job.move([0], "host1")
    assert ranks.run(0, "result = open('data').read()[-3:]") == "new"
    ranks.finish()


def test_closed_files_that_two_ranks_have_written(ferry, served):
    ranks = start(ferry, served.hosts, served.directory, "--independent-ranks", "-n", 2, "--spares", 1)

    def check(statements, refused):
        """Rank 0 makes the file, in a new directory, and rank 1 runs the statements."""
        directory = f"{served.directory}/case{len(os.listdir(served.server))}"
        ranks.must(0, f"os.mkdir('{directory}'); open('{directory}/data', 'w').write('header')")
        ranks.must(1, f"os.chdir('{directory}'); {statements}")
        assert (f"{directory}/data " in refusal(ranks)) == refused, statements
        if refused:
            ranks.job.wait_for(lambda: f"{directory}/data " in ranks.job.rank(1)["obstacle"], "the obstacle")
            ranks.must(0, f"os.remove('{directory}/data')")
        assert refusal(ranks) == ""

    check(SEEK_TO_END + "os.read(file, 1); os.close(file)", False)
    check(SEEK_TO_END + "os.write(file, b'x'); os.close(file)", True)
    check(STREAM + "c.fgetc(file); c.fclose(file)", False)
    check(STREAM + "c.fputs(b'x', file); c.fclose(file)", True)
    check("file = os.open('data', os.O_WRONLY); os.pwrite(file, b'x', 1); os.close(file)", True)
    check("open('data', 'w').close(); [open(f'step{n}', 'w').close() for n in range(20)]", True)
    check("open('data', 'r+').write('longer than it'); [open(f'step{n}', 'w').close() for n in range(1000)]", True)
    ranks.job.wait_for(lambda: ranks.job.rank(1)["movable"], "the end of the obstacle")
    ranks.finish()


def test_a_name_that_ranks_make_and_remove_in_turns_is_no_obstacle(ferry, served):
    ranks = start(ferry, served.hosts, served.directory, "--independent-ranks", "-n", 2, "--spares", 1)
    ranks.must(0, "open('journal', 'w').close(); os.remove('journal')")
    ranks.must(1, "open('journal', 'w').close()")
    assert refusal(ranks) == ""
    ranks.finish()


def test_files_that_the_whole_job_writes_in_turns_are_no_obstacle(ferry, served):
    """Ranks 2 and 3 write files of their own too, and so have other notes left than ranks 0 and 1."""
    ranks = start(ferry, served.hosts, served.directory, "--independent-ranks", "-n", 4)
    for rank in range(4):
        names = "f'step{n}', f'own{n}-{rank}'" if rank > 1 else "f'step{n}',"
        ranks.must(rank, f"[open(name, 'a').close() for n in range(300) for name in ({names})]")
    assert refusal(ranks) == ""
    for rank in (0, 1):
        ranks.must(rank, "open('node-log', 'a').close()")
    assert "/node-log " in refusal(ranks)
    ranks.finish()


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")
def test_a_moved_rank_sees_no_name_that_the_destination_has_cached(ferry, cluster):
    hosts = cluster(2)
    server, directory = (ferry.make_directory(ferry.root / name) for name in ("server", "mounted"))
    for name in hosts.names:
        hosts.network.hosts[name].shell(
            f"bindfs -o entry_timeout=600,negative_timeout=600,attr_timeout=600 {server} {directory} >/dev/null")
    ranks = start(ferry, hosts, directory, "-n", 1, "--spares", 1)
    ranks.must(0, "os.makedirs('run/old'); [open(name, 'w').close() for name in ('flag', 'old', 'kind')]")
    hosts.network.hosts["host1"].shell(f"cd {directory}; ls -d flag old kind run/old; test ! -e new")
    ranks.must(0, "os.remove('flag'); os.rename('old', 'new'); os.rmdir('run/old'); os.remove('kind'); os.mkdir('kind')")
    ranks.job.move([0], "host1")
    found = "[name for name in ('new', 'flag', 'old', 'run/old', 'kind/.') if os.access(name, os.F_OK)]"
    assert ranks.run(0, f"result = {found}") == "['new', 'kind/.']"
    ranks.finish()


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")
def test_a_moved_rank_finds_programs_and_libraries_that_the_destination_has_cached_as_missing(ferry, cluster):
    hosts = cluster(2)
    server, directory = (ferry.make_directory(ferry.root / name) for name in ("server", "mounted"))
    for name in hosts.names:
        hosts.network.hosts[name].shell(f"bindfs -o negative_timeout=600 {server} {directory} >/dev/null")
    ferry.make_directory(server / "bin")
    ferry.environment["LD_LIBRARY_PATH"] = f"{directory}/bin"
    ranks = start(ferry, hosts, directory, "-n", 1, "--spares", 1)
    hosts.network.hosts["host1"].shell(f"cd {directory}/bin; test ! -e tool -a ! -e liba.so -a ! -e libb.so")
    shutil.copy("/bin/true", server / "bin/tool")
    for name in "liba.so", "libb.so":
        shutil.copy("/lib/x86_64-linux-gnu/libresolv.so.2", server / "bin" / name)
    ranks.job.move([0], "host1")
    ranks.must(0, f"os.environ['PATH'] = '{directory}/bin'; os.waitpid(os.posix_spawnp('tool', ['tool'], {{}}), 0)")
    ranks.must(0, "import ctypes; ctypes.CDLL('bin/liba.so'); ctypes.CDLL('libb.so')")
    ranks.finish()


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")
def test_a_rank_that_returns_reads_no_pages_that_fuse_has_kept(ferry, cluster):
    hosts = cluster(2)
    server, directory = (ferry.make_directory(ferry.root / name) for name in ("server", "mounted"))
    for name in hosts.names:
        hosts.network.hosts[name].shell(f"bindfs -o kernel_cache {server} {directory} >/dev/null")
    ranks = start(ferry, hosts, directory, "-n", 1, "--spares", 1)
    write = ("import pathlib, shutil; pathlib.Path('data').write_text('{0}'); shutil.copy('/bin/{1}', 'tool'); "
             "os.truncate('tool', 1 << 20)")
    read = "result = pathlib.Path('data').read_text(), subprocess.call('./tool')"
    ranks.must(0, write.format("old", "false"))
    assert ranks.run(0, read) == "('old', 1)"
    ranks.job.move([0], "host1")
    ranks.must(0, write.format("new", "true"))
    ranks.job.move([0], "host0")
    assert ranks.run(0, read) == "('new', 0)"
    ranks.finish()


def test_a_rank_with_more_replaced_files_than_the_agent_remembers_is_refused(ferry, served):
    ranks = start(ferry, served.hosts, served.directory, "-n", 1, "--spares", 1)
    for pid in served.hosts.network.processes("host0"):
        if Path(f"/proc/{pid}/comm").read_text() == "bindfs\n":  # which has each mapped file open
            resource.prlimit(pid, resource.RLIMIT_NOFILE, [resource.prlimit(pid, resource.RLIMIT_NOFILE)[1]] * 2)
    paths = [served.server / str(number) for number in range(4097)]
    for path in paths:
        path.write_text("old")
    ranks.must(0, C_LIBRARY + f"\nfor name in range({len(paths)}):\n"
               " file = os.open(str(name), 0); c.mmap(None, 1, 1, 2, file, None); os.close(file)")
    last = served.server / "last"  # to be looked at, and so to expire from host0's cache
    last.touch()
    seen_inode = lambda: int(served.hosts.network.hosts["host0"].shell(f"stat -c %i {served.directory}/last"))
    old_inode = seen_inode()
    for path in *paths, last:
        (served.server / "draft").write_text("new")
        (served.server / "draft").rename(path)
    wait_until(lambda: seen_inode() != old_inode, "host0's cache to expire")
    assert "replaced 4096 files" in ranks.job.ferry("move", 0, "--to", "host1", "--dry-run").stderr
    ranks.finish()


def test_ranks_whose_notes_overflow_move_only_together(ferry, served):
    ranks = start(ferry, served.hosts, served.directory, "--independent-ranks", "-n", 2, "--spares", 1)
    ranks.must(1, "open('log', 'a').close(); [open(f'station{n}', 'a').close() for n in range(4200)]")
    assert refusal(ranks) == ""
    ranks.must(0, "open('own', 'a').close()")
    assert "more files on a file server than ferry can note" in refusal(ranks)
    assert int(ranks.run(1, "result = sum(n.endswith('.appended') for n in os.listdir('/var/local/ferry-written'))")) <= 4096
    for rank in (0, 1):
        ranks.must(rank, "open('latest', 'a').close()")
    ranks.job.wait_for(lambda: "/latest " in ranks.job.rank(1)["obstacle"], "a full table to take the latest file")
    ranks.must(0, "os.remove('latest')")
    ranks.job.drain("host0")
    ranks.finish()


def test_a_nameless_file_is_refused_only_while_another_rank_uses_it(ferry, served):
    ranks = start(ferry, served.hosts, served.directory, "-n", 2)
    ranks.must(1, "file = open('scratch', 'w+b', 0); file.write(b'kept')")
    ranks.must(0, "file = open('scratch', 'rb')")
    ranks.must(1, "os.remove('scratch'); os.pwrite(file.fileno(), b'kept', 0)")
    assert "--accept nameless-files" in ranks.job.ferry("move", 1, "--to", "host0", "--dry-run").stderr
    ranks.must(0, "file.close()")
    ranks.job.ferry("move", 1, "--to", "host0", "--dry-run").ok()
    ranks.finish()


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")
@pytest.mark.parametrize("earlier_name", [None, "old-log"])
def test_writers_that_first_open_a_file_after_they_are_parted_lose_no_line(ferry, cluster, earlier_name):
    hosts = cluster(2)
    server, directory = (ferry.make_directory(ferry.root / name) for name in ("server", "mounted"))
    for name in hosts.names:
        hosts.network.hosts[name].shell(f"bindfs -o attr_timeout=600 {server} {directory} >/dev/null")
    ranks = start(ferry, hosts, directory, "-n", 2, "--spares", 1)
    if earlier_name:
        for rank in 0, 1:
            ranks.must(rank, f"open('{earlier_name}', 'a').close()")
        ranks.must(0, f"os.rename('{earlier_name}', 'log')")
    ranks.job.ferry("move", 1, "--to", "host1")
    for rank in 0, 1:
        ranks.must(rank, "file = os.open('log', os.O_WRONLY | os.O_CREAT)")
    for rank in 0, 1, 0, 1:
        ranks.must(rank, "os.pwrite(file, b'line', os.lseek(file, 0, 2))")
    ranks.finish()
    assert (server / "log").read_text() == 4 * "line"


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")
def test_limit_an_outsider_that_first_opens_the_file_after_the_move_writes_from_another_client(ferry, cluster):
    hosts, server, directory = mount_server(ferry, cluster, "attr_timeout=600")
    ranks = start(ferry, hosts, directory, "-n", 1, "--spares", 1)
    ranks.must(0, "file = os.open('log', os.O_WRONLY | os.O_CREAT)")
    ranks.job.drain("host0")
    ranks.must(0, "os.fstat(file)")
    hosts.network.hosts["host0"].shell(f"printf 1111 >>{directory}/log")
    ranks.must(0, "os.pwrite(file, b'22', os.lseek(file, 0, 2))")
    ranks.finish()
    assert (server / "log").read_text() == "2211"
