"""Every node has a copy of a restart file, and a rank changes its own. The others are then outdated."""

import pytest

from harness.own_disks import hosts  # noqa: F401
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


def test_opening_many_staged_files_costs_no_attempt(ferry, hosts):
    hosts.stage(hosts.names, "seq 4000 | xargs truncate -s 64K; touch -d @1000 *")
    steps = Steps(ferry, hosts, "pass", "for name in os.listdir(): open(name, 'r+').close()", "pass")
    steps.begin_next()
    for host in "host1", "host2", "host0":
        assert len(steps.job.move([0], host)["moves"]) == 1
    steps.finish()
