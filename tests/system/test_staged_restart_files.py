"""Every node has a copy of a restart file, and a rank changes its own. The others are then outdated."""

import pytest

from harness.own_disks import hosts, seen_by  # noqa: F401
from harness.steps import Steps

OLD_RESTART = "printf old >restart"
READ = "print('found', {name: open(name).read(9) for name in sorted(os.listdir())})"


@pytest.mark.parametrize("change, found", [
    ("file = open('restart', 'a', buffering=1); print(file=file)", {"restart": "old\n"}),
    ("with open('restart', 'r+') as file: file.write('O')", {"restart": "Old"}),
    ("os.system('printf new >restart')", {"restart": "new"}),
    ("os.symlink('restart', 'link'); os.system('printf new >link; rm link')", {"restart": "new"}),
    ("os.system('printf new >draft'); os.replace('draft', 'restart')", {"restart": "new"}),
    ("os.rename('restart', 'backup'); open('restart', 'x').close()", {"backup": "old", "restart": ""}),
    ("os.remove('restart')", {})],
    ids=["append", "update", "rewrite", "through a link", "replace", "back up", "remove"])
def test_the_rank_finds_its_own_version_on_every_node(ferry, hosts, change, found):
    hosts.stage(hosts.names, OLD_RESTART)
    steps = Steps(ferry, hosts, change, READ, READ)
    steps.job.ferry("move", 0, "--to", "host1", "--dry-run").ok()
    assert hosts.shell("host1", "cat restart") == "old"
    steps.move("host1")
    steps.advance()
    steps.move("host2")
    steps.finish()
    assert steps.job.stdout.count(f"found {found}") == 2


def test_files_that_differ_from_the_original_by_one_byte_are_kept(ferry, hosts):
    large = "truncate -s 65M large; echo {} >>large; touch -d @{} large"
    hosts.stage(hosts.names, "head -c 600K /dev/zero >small; " + large.format("a", 1000))
    hosts.stage(["host1"], "truncate -s -1 small; printf x >>small")
    hosts.stage(["host2"], large.format("b", 1000))
    steps = Steps(ferry, hosts, "for name in 'small', 'large': open(name, 'w').close()", "pass")
    own = {node: hosts.shell(node, "md5sum small large") for node in ("host1", "host2")}
    for node in own:
        steps.move(node)
        assert [seen_by(steps.job, 0, ferry.directory / name).stat().st_size for name in ("small", "large")] == [0, 0]
    steps.finish()
    assert {node: hosts.shell(node, "md5sum small large") for node in own} == own


def test_a_copy_that_a_process_uses_is_not_replaced(ferry, hosts):
    hosts.stage(hosts.names, OLD_RESTART)
    reader = ferry.spawn("sh", "-c", "exec <restart; echo open; exec sleep 1000",
                         inside=hosts.network.inside("host1"))
    reader.wait_for_output("open")
    steps = Steps(ferry, hosts, "open('restart', 'w').close()", "pass")
    steps.move("host1")
    assert hosts.shell("host1", f"cat restart /proc/{reader.pid}/fd/0") == "oldold"
    reader.process.kill()
    reader.wait()
    steps.finish()


def test_a_file_that_somebody_else_has_removed_stays_on_the_other_nodes(ferry, hosts):
    hosts.stage(hosts.names, OLD_RESTART)
    steps = Steps(ferry, hosts, "open('restart', 'r+').close()", "assert os.listdir() == []")
    hosts.shell("host0", "rm restart")
    steps.move("host1")
    assert hosts.shell("host1", "cat restart") == "old"
    steps.finish()


def test_opening_a_staged_file_keeps_the_ranks_lock_and_shows_it_no_child(ferry, hosts):
    hosts.stage(["host0"], OLD_RESTART)
    steps = Steps(ferry, hosts, """
import fcntl, signal
signal.signal(signal.SIGCHLD, lambda *_: os.abort())
reader = open('restart'); fcntl.lockf(reader, fcntl.LOCK_SH); writer = open('restart', 'a')
assert 'POSIX' in open(f'/proc/self/fdinfo/{reader.fileno()}').read()
assert open('/proc/thread-self/children').read() == ''""", "pass")
    steps.finish()


def test_opening_many_staged_files_costs_no_attempt(ferry, hosts):
    hosts.stage(hosts.names, "seq 4000 | xargs truncate -s 64K; touch -d @1000 *")
    steps = Steps(ferry, hosts, "pass", "for name in os.listdir(): open(name, 'r+').close()", "pass")
    steps.begin_next()
    for host in "host1", "host2", "host0":
        assert len(steps.job.move([0], host)["moves"]) == 1
    steps.finish()
