"""The user's local files travel whole, into a store that only the group sees. Each test runs as root and as nobody."""

import json
from typing import Any

import pytest

from harness import Cluster, HoldPoints
from harness.disks import Disk
from harness.ferry import NOBODY
from harness.processes import wait_until
from harness.scripted_ranks import ScriptedRanks

OTHER = 4242  # another user


class Nodes(Cluster):
    """Each has a disk at the working directory, and a tmpfs like /tmp at `scratch`. The last is a spare."""

    def __init__(self, ferry, count=3):
        self.holds = HoldPoints(ferry)
        super().__init__(ferry, count, slots=2, disk_directory=ferry.directory, agent_env=self.holds.environment)
        self.scratch = ferry.make_directory(ferry.root / "scratch")
        for name in self.names:
            self.admin(name, f"mount -t tmpfs -o mode=1777,size=16M scratch {self.scratch}")

    def admin(self, name, script):
        return self.network.hosts[name].shell(f"cd {self.ferry.directory} || exit; {script}")

    def user(self, name, script):
        return self.ferry.execute("sh", "-ec", script, inside=self.network.inside(name)).ok().stdout

    def ranks(self, *options, count=1, **others):
        """One rank on each of the first nodes."""
        orders = self.ferry.make_directory(self.ferry.root / "orders")
        return ScriptedRanks(orders, lambda *program: self.start(
            "-n", count, "--map-by", "ppr:1:node", "--no-spread", *options, *program, **others))

    def stores(self, name):
        return self.admin(name, f"find . {self.scratch} -maxdepth 1 -name '.ferry-store-*' ! -name '*-seal-*' "
                                "! -name '*-early-*' ! -name '*-draft-*'").split()


@pytest.fixture(params=["nobody", pytest.param("root", marks=pytest.mark.privileged)])
def nodes(ferry, namespaces, request):
    return ferry.own(Nodes(ferry))


def shell(ranks, script, rank=0):
    """What the script prints when a rank runs it."""
    statement = f"result = __import__('json').dumps(subprocess.getoutput({script!r}))"
    return json.loads(ranks.run(rank, statement))


def refusal(ranks, *options):
    drained = ranks.job.ferry("drain", "host0", "--to", "host2", *options)
    assert drained.status == 1, drained
    return drained.stderr


LISTING = "find . -mindepth 1 -printf '%p %y %m %n %T@ %l\\n' | sort; cat in/*.txt"


def test_staged_files_travel_through_three_nodes_and_stay_private(nodes):
    nodes.user("host0", "mkdir in; echo one >in/a.txt; ln in/a.txt in/b.txt; ln -s in/a.txt link; mkfifo pipe\n"
                        "touch -d 2001-02-03 in/a.txt; chmod 500 in")
    nodes.user("host2", "mkdir in; echo theirs >in/a.txt; echo theirs >only-there")
    theirs = nodes.user("host2", LISTING)
    ranks = nodes.ranks()
    before = shell(ranks, LISTING)

    for source, destination in ("host0", "host2"), ("host2", "host1"), ("host1", "host0"):
        ranks.job.drain(source, "--to", destination)
        assert shell(ranks, LISTING) == before
        assert len(nodes.stores(destination)) == 2 and nodes.stores(source) == []
        ranks.job.ferry("undrain", source).ok()

    assert nodes.user("host2", LISTING) == theirs
    ranks.finish()


def test_joined_groups_keep_their_own_files_of_one_name(nodes):
    ranks = nodes.ranks(count=2)
    for rank in 0, 1:
        shell(ranks, f"echo {rank} >same; echo {rank} >only-{rank}", rank)

    ranks.job.drain("host0", "--to", "host1")
    for rank in 0, 1:
        shell(ranks, f"echo {rank} >>later", rank)
    ranks.job.drain("host1", "--to", "host2")

    for rank in 0, 1:
        assert shell(ranks, "ls -A; cat same later", rank).split() == ["later", f"only-{rank}", "same", *str(rank) * 2]
    ranks.finish()


def test_other_users_entries_and_mounts_are_the_destinations_own(nodes):
    scratch = nodes.scratch
    for name in "host0", "host2":
        nodes.admin(name, f"cd {scratch}; echo {name} >theirs; mkdir -m 755 dir-of-{name}; chown {OTHER} theirs dir-*\n"
                          f"mkdir mounted; mount -t tmpfs none mounted; echo {name} >mounted/file\n"
                          "mount -o remount,ro mounted")
    nodes.user("host0", f"echo mine >{scratch}/mine")
    ranks = nodes.ranks()

    ranks.job.drain("host0", "--to", "host2")
    only_there = ["dir-of-host2"] * nodes.ferry.unprivileged  # root might have removed it at the source
    assert shell(ranks, f"cd {scratch}; ls -A; cat mine theirs mounted/file").split() == [
        *only_there, "mine", "mounted", "theirs", "mine", "host2", "host2"]

    ranks.job.drain("host2", "--to", "host1")
    assert shell(ranks, f"ls -A {scratch}") == "mine"
    ranks.finish()


def test_input_that_another_user_has_staged_travels(nodes):
    nodes.admin("host0", f"mkdir -m 755 in; echo data >in/file; chmod 644 in/file; chown -R {OTHER} in")
    ranks = nodes.ranks()
    ranks.job.drain("host0", "--to", "host2")
    assert shell(ranks, "cat in/file") == "data"
    ranks.finish()


def test_two_paths_to_one_directory_show_one_copy(nodes, ferry):
    second = ferry.make_directory(ferry.root / "second")
    for name in nodes.names:
        nodes.user(name, "mkdir part")
        nodes.admin(name, f"mount --bind part {second}")
    ranks = nodes.ranks()
    for source, destination in ("host0", "host2"), ("host2", "host1"):
        ranks.job.drain(source, "--to", destination)
        assert shell(ranks, f"echo {source} >>{second}/file; tail -1 part/file") == source
    ranks.finish()


def test_credentials_stay_behind(nodes):
    for name in "host0", "host2":
        nodes.user(name, f"mkdir .ssh; echo secret-of-{name} >.ssh/id")
    nodes.user("host0", "mkdir .aws; echo secret-of-host0 >.aws/credentials")
    ranks = nodes.ranks()
    ranks.job.drain("host0", "--to", "host2")
    assert shell(ranks, "cat .ssh/id") == "secret-of-host2"
    assert nodes.admin("host2", "grep -r secret-of-host0 . || true") == ""
    ranks.finish()


def test_what_stays_behind_does_so_by_every_path(nodes: Nodes) -> None:
    home = nodes.ferry.make_directory(nodes.ferry.root / "bound-home")
    for name in nodes.names:
        nodes.user(name, f"mkdir -p part/.ssh part/tools; echo secret-of-{name} | tee part/.ssh/id part/tools/name")
        nodes.admin(name, f"mount --bind part {home}")
    ranks = nodes.ranks("--same-everywhere", home / "tools", "-x", f"HOME={home}")
    ranks.job.drain("host0", "--to", "host2")
    assert nodes.admin("host2", "grep -r secret-of-host0 . || true") == ""
    assert shell(ranks, "cat ~/.ssh/id ~/tools/name part/.ssh/id part/tools/name").split() == ["secret-of-host2"] * 4
    ranks.finish()


def lacking_home(ferry: Any, mode: int) -> tuple[Nodes, Any]:
    """Only the first node has the user's home, in a directory of root's with that mode."""
    nodes = ferry.own(Nodes(ferry))
    homes = ferry.make_directory(ferry.root / "homes")
    for name in nodes.names:
        nodes.admin(name, f"mount -t tmpfs -o mode={755 if name == 'host0' else mode},size=1M homes {homes}")
        nodes.admin(name, f"mkdir {homes}/other")
    nodes.admin("host0", f"mkdir {homes}/me; touch {homes}/me/notes; chown -R {NOBODY}:{NOBODY} {homes}/me")
    return nodes, homes


def test_a_dry_run_finds_that_the_destination_cannot_show_the_home_directory(ferry: Any, namespaces: None) -> None:
    nodes, homes = lacking_home(ferry, 711)
    ranks = nodes.ranks("-x", f"HOME={homes}/me")
    for options in ["--dry-run"], []:
        assert f"{homes}/me, and the destination cannot store them there" in refusal(ranks, *options)
    ranks.finish()


def test_a_home_directory_travels_to_a_node_that_cannot_make_it(ferry: Any, namespaces: None) -> None:
    nodes, homes = lacking_home(ferry, 755)
    ranks = nodes.ranks("-x", f"HOME={homes}/me")
    ranks.job.ferry("drain", "host0", "--to", "host2", "--dry-run").ok()
    ranks.job.drain("host0", "--to", "host2")
    assert shell(ranks, "echo moved >>~/notes; ls ~/..").split() == ["me", "other"]
    assert nodes.admin("host2", f"ls -A {homes}").split() == ["other"]
    ranks.finish()
    assert nodes.admin("host0", f"cat {homes}/me/notes") == "moved\n"
    assert nodes.stores("host2") == []


def test_a_removed_file_that_is_mapped_and_open_twice_stays_one_file(nodes: Nodes) -> None:
    ranks = nodes.ranks()
    ranks.must(0, "import mmap; one, two = (os.open('file', os.O_RDWR | os.O_CREAT) for _ in range(2))\n"
                  "os.write(one, b'abc'); view = mmap.mmap(two, 3); os.remove('file')")
    ranks.job.drain("host0", "--to", "host2")
    found = ranks.run(0, "view[0] = 65; os.pwrite(one, b'C', 2); result = view[:], os.pread(two, 9, 0)")
    assert found == str((b"AbC",) * 2)
    ranks.finish()


@pytest.mark.privileged
def test_a_dead_disk_that_has_only_an_empty_tmp_bars_no_drain(ferry: Any, cluster: Any) -> None:
    disk = ferry.make_directory(ferry.root / "disk")
    nodes = cluster(3, disk_directory=disk)
    nodes.network.hosts["host0"].shell(f"mkdir -m 1777 {disk}/tmp")
    ranks = ScriptedRanks(ferry.make_directory(ferry.root / "orders"),
                          lambda *program: nodes.start("-n", 1, "--spares", 2, *program))
    nodes.network.hosts["host0"].shell(f"touch {disk}/tmp")
    ranks.job.drain("host0", "--to", "host1")
    nodes.disks["host1"].die()
    ranks.job.drain("host1", "--to", "host2")
    ranks.finish()


def test_files_without_room_are_refused_until_they_are_the_same_everywhere(nodes):
    large = nodes.scratch / "large"
    for name in nodes.names:
        nodes.user(name, f"mkdir {large}; head -c 10M /dev/zero >{large}/data; echo {name} >{large}/name")
    ranks = nodes.ranks()
    ranks.job.wait_for(lambda: "would carry 10.0 MiB in 3 local files" in ranks.job.stderr, "the launcher's notice")
    assert "--same-everywhere" in ranks.job.stderr

    reason = refusal(ranks)
    assert "has room for" in reason and "--same-everywhere" in reason
    wait_until(lambda: not nodes.stores("host2"), "the unfinished store to go")

    ranks.job.drain("host0", "--to", "host2", "--same-everywhere", large)
    assert shell(ranks, f"cat {large}/name") == "host2"
    ranks.job.drain("host2", "--to", "host1")
    assert shell(ranks, f"cat {large}/name") == "host1"
    ranks.finish()


def test_a_directory_that_could_hide_a_root_is_refused_until_it_is_declared(ferry, namespaces):
    nodes = ferry.own(Nodes(ferry))
    if not ferry.unprivileged:
        pytest.skip("root can list every directory")
    own = nodes.scratch / "users/me"
    for name in nodes.names:
        nodes.admin(name, f"chmod 755 {nodes.scratch}; mkdir -p {own}; chown {NOBODY} {own}; chmod 711 {own.parent}")
    ranks = nodes.ranks()
    shell(ranks, f"echo result >{own}/file")
    ranks.job.wait_for(lambda: f"may enter {own.parent} but not list it" in ranks.job.stderr, "the launcher's warning")

    assert "--local-dir" in refusal(ranks)

    ranks.job.drain("host0", "--to", "host2", "--local-dir", own)
    assert shell(ranks, f"cat {own}/file") == "result"
    ranks.finish()


def test_a_changed_file_outside_the_roots_is_refused_if_it_cannot_be_read(ferry, namespaces):
    nodes = ferry.own(Nodes(ferry))
    if not ferry.unprivileged:
        pytest.skip("each mount is a root for root")
    nodes.admin("host0", f"cd {nodes.scratch}; chmod 755 .; touch counter; chmod 622 counter")
    ranks = nodes.ranks()
    shell(ranks, f"echo 1 >{nodes.scratch}/counter")
    assert f"{nodes.scratch}/counter on its node's own disk has changed" in refusal(ranks)
    ranks.finish()


def test_a_store_through_a_mapping_outside_the_roots_travels(ferry, namespaces):
    nodes = ferry.own(Nodes(ferry))
    if not ferry.unprivileged:
        pytest.skip("each mount is a root for root")
    nodes.admin("host0", f"cd {nodes.scratch}; chmod 755 .; echo 0 >counter; chmod 666 counter")
    ranks = nodes.ranks()
    store = 'import mmap; f = open("counter", "r+"); mmap.mmap(f.fileno(), 1)[0] += 1'
    assert shell(ranks, f"cd {nodes.scratch}; /usr/bin/python3 -c '{store}'; cat counter") == "1"
    ranks.job.drain("host0", "--to", "host2")
    assert shell(ranks, f"cd {nodes.scratch}; /usr/bin/python3 -c '{store}'; cat counter") == "2"
    ranks.finish()
    assert nodes.admin("host0", f"cd {nodes.scratch}; cat counter; stat -c '%u %a' counter") == "2\n0 666\n"


@pytest.mark.parametrize("spare_has_directory", [False, True])
def test_a_stop_file_at_the_real_path_reaches_the_ranks(nodes, ferry, spare_has_directory):
    nodes.user("host0", "mkdir run unrelated; echo step >run/log")
    nodes.user("host2", "mkdir run" if spare_has_directory else "true")
    ranks = nodes.ranks(env={"HOME": str(ferry.root)})
    ranks.must(0, "os.chdir('run')")
    ranks.job.drain("host0", "--to", "host2")

    assert nodes.admin("host2", "ls").split() == ["run"] * spare_has_directory
    nodes.user("host2", "mkdir -p run; echo now >run/STOP")
    wait_until(lambda: shell(ranks, "cat STOP") == "now", "the stop file to show")

    ranks.job.drain("host2", "--to", "host1")
    assert nodes.admin("host2", "find . -type l") == ""
    ranks.finish()


@pytest.mark.parametrize(("command", "event"), [
    ("echo now >STOP", 0x100), ("echo now >STOP", 0x8),
    ("mkdir drafts; echo now >drafts/STOP; mv drafts/STOP .", 0x80)],
    ids=["IN_CREATE", "IN_CLOSE_WRITE", "IN_MOVED_TO"])
def test_a_stop_file_gives_inotify_the_event_of_its_original(nodes, ferry, command, event):
    ranks = nodes.ranks(env={"HOME": str(ferry.root)})
    ranks.job.drain("host0", "--to", "host2")
    nodes.user("host2", "echo first >first")
    wait_until(lambda: shell(ranks, "cat first") == "first", "the directory to be watched")
    ranks.must(0, "import ctypes; libc = ctypes.CDLL(None); events = libc.inotify_init()\n"
                  f"assert libc.inotify_add_watch(events, b'.', {event}) > 0")

    nodes.user("host2", command)
    ranks.must(0, "while b'STOP' not in os.read(events, 4096): pass")
    assert shell(ranks, "cat STOP") == "now"
    ranks.finish()


def test_a_near_deadline_leaves_the_rest_of_the_first_pass_to_the_freeze(nodes, ferry):
    nodes.user("host0", "mkdir in; head -c 24M /dev/urandom >large; for i in 1 2 3; do echo $i >in/$i.txt; done")
    ranks = nodes.ranks(env={"HOME": str(ferry.root)})
    listing = "find . -type f -printf '%p %m %n %T@ ' -exec cksum {} ';' | sort"
    before = shell(ranks, listing)
    nodes.network.cap_links(["host0"], "50mbit")

    move, = ranks.job.drain("host0", "--to", "host2", "--deadline", 1)["moves"]
    # The link needs 4 s for the file, and no load on the machine can make it faster.
    assert move["freeze_seconds"] > 1
    assert shell(ranks, listing) == before
    ranks.finish()


def test_cleaners_leave_the_store_alone(nodes, ferry):
    nodes.user("host0", "echo data >input; touch -d 2001-02-03 input")
    ranks = nodes.ranks()
    ranks.job.drain("host0", "--to", "host2")

    (ferry.root / "cleaner.conf").write_text(f"e {ferry.directory} - - - 0\n")
    nodes.admin("host2", f"rm -rf ./*; systemd-tmpfiles --clean {ferry.root}/cleaner.conf")
    if ferry.unprivileged:
        nodes.user("host2", "find . -mindepth 1 -delete || true")

    assert shell(ranks, "cat input") == "data"
    ranks.job.drain("host2", "--to", "host1")
    ranks.finish()


def test_a_damaged_store_stops_the_job(nodes):
    nodes.user("host0", "echo data >input; touch -d 2001-02-03 input")
    ranks = nodes.ranks()
    ranks.job.drain("host0", "--to", "host2")

    nodes.admin("host2", "find . -type f -mtime +30 -delete")

    ended = ranks.job.wait()
    assert ended.status == 125 and "is damaged" in ended.stderr
    assert nodes.user("host0", "cat input") == "data\n"


def test_another_busy_job_neither_bars_the_drain_nor_is_harmed(nodes, ferry):
    script = ("mkdir theirs; cd theirs; i=0; exec 3>log; until [ -e {stop} ]; do i=$((i + 1)); echo $i >&3\n"
              "mkdir d; seq 2000 >d/new; mv d/new kept; rm -r d; done; seq $i | cmp - log; seq 2000 | cmp - kept")
    stop = ferry.root / "stop-others"
    others = [ferry.spawn("sh", "-ec", script.format(stop=stop), inside=nodes.network.inside(name))
              for name in ("host0", "host2")]
    ranks = nodes.ranks()
    shell(ranks, "echo mine >mine")

    for source, destination in ("host0", "host2"), ("host2", "host0"):
        ranks.job.drain(source, "--to", destination)
        ranks.job.ferry("undrain", source).ok()

    assert shell(ranks, "cat mine") == "mine"
    ranks.finish()
    stop.touch()
    for other in others:
        other.wait().ok()


@pytest.mark.parametrize("moment", ["pre-copy", "commit"])
def test_an_agent_that_is_killed_in_an_arrival_leaves_nothing(nodes: Nodes, moment: str) -> None:
    nodes.user("host0", "mkdir closed; echo 1 >closed/file; chmod 500 closed")
    others = nodes.scratch / "others"  # which the ranks see through a mount in the store
    for name in "host0", "host2":
        nodes.admin(name, f"echo kept >{others}; chown {OTHER} {others}")
    ranks = nodes.ranks()
    drain = "drain", "host0", "--to", "host2", "--no-wait"
    nodes.holds.arm("destination.commit")
    if moment == "pre-copy":
        ranks.must(0, "state = os.urandom(32 << 20)")
        ranks.job.ferry(*drain, "--method", "pre-copy", "--bandwidth", "0.2MB/s").ok()
        arrived = "cat .ferry-store-*/tree/closed/file 2>/dev/null || true"
        wait_until(lambda: len(nodes.stores("host2")) == 2 and nodes.admin("host2", arrived), "the files to arrive")
    else:
        ranks.job.ferry(*drain).ok()
        nodes.holds.wait("destination.commit")
        tables = " ".join(f"/proc/{pid}/mountinfo" for pid in nodes.network.processes("host2"))
        assert str(others) in nodes.admin("host2", f"cat {tables} 2>/dev/null || true")
    assert len(nodes.stores("host2")) == 2
    nodes.agents["host2"].process.kill()
    wait_until(lambda: not nodes.stores("host2"), "the unfinished stores to go")
    assert nodes.admin("host2", f"cat {others}") == "kept\n"
    assert shell(ranks, "cat closed/file") == "1"
    ranks.finish()


def test_an_agent_that_is_killed_after_an_arrival_leaves_the_only_copy(nodes: Nodes) -> None:
    ranks = nodes.ranks()
    ranks.job.drain("host0", "--to", "host2")
    shell(ranks, "echo 1 >result")
    nodes.agents["host2"].process.kill()
    nodes.agents["host2"].wait()
    wait_until(lambda: not nodes.network.processes("host2"), "the keeper to end")
    assert nodes.admin("host2", "cat .ferry-store-*/tree/result") == "1\n"
    ranks.job.process.kill()
    ranks.job.wait()


LIST_BY_GETDENTS = "import ctypes; ctypes.CDLL(None).getdents64(d := os.open('.', 0), bytes(999), 999); os.close(d)"


@pytest.mark.parametrize("option", ["--dry-run", "--method=stop-and-copy"])
def test_another_order_of_listings_is_refused_before_the_freeze(nodes: Nodes, option: str) -> None:
    nodes.user("host0", "touch $(seq 50)")
    ranks = nodes.ranks()
    ranks.must(0, LIST_BY_GETDENTS)
    ranks.job.wait_for(lambda: "--accept listing-order" in ranks.job.rank(0)["obstacle"], "the status to name it")
    drained = ranks.job.ferry("drain", "host0", "--to", "host2", "--json", option)
    moves = json.loads(drained.stdout)["moves"]
    assert drained.status == 1 and moves
    assert all("--accept listing-order" in move["reason"] and move["freeze_seconds"] == 0 for move in moves), moves
    assert not nodes.stores("host2")
    ranks.job.ferry("drain", "host0", "--to", "host2", "--accept", "listing-order", option).ok()
    ranks.finish()


def test_the_next_arrival_removes_an_unfinished_store_but_not_one_that_may_be_the_only_copy(nodes):
    nodes.user("host2", "for s in unfinished record; do mkdir -p .ferry-store-$s/tree; cd .ferry-store-$s\n"
                        "touch lock $s tree/file; cd ..; done")
    ranks = nodes.ranks()
    ranks.job.drain("host0", "--to", "host2")
    stores = nodes.stores("host2")
    assert "./.ferry-store-record" in stores and "./.ferry-store-unfinished" not in stores

    ranks.job.drain("host2", "--to", "host1")
    assert shell(ranks, "ls -A") == ""
    ranks.finish()


@pytest.mark.parametrize("host, fault", [("host0", Disk.die), ("host2", Disk.hang)])
def test_a_failed_disk_that_the_job_never_used_does_not_bar_the_drain(nodes, ferry, host, fault):
    nodes.user("host0", f"mkdir {nodes.scratch}/run; echo data >{nodes.scratch}/run/input")
    ranks = nodes.ranks(cwd=nodes.scratch, env={"HOME": str(ferry.root)})
    ranks.job.wait_for(lambda: "would carry" in nodes.command("history").stdout, "the node to look at its disks")
    fault(nodes.disks[host])
    ranks.job.drain("host0", "--to", "host2")
    assert shell(ranks, "cat run/input") == "data"
    nodes.disks[host].thaw()
    ranks.finish()


@pytest.mark.parametrize("next_node", [None, "host1"])
def test_a_dead_disk_under_an_empty_copy_bars_neither_a_drain_nor_the_return(nodes, ferry, next_node):
    ranks = nodes.ranks(cwd=nodes.scratch, env={"HOME": str(ferry.root)})
    ranks.job.drain("host0", "--to", "host2")
    assert len(nodes.stores("host2")) == 2
    shell(ranks, "echo data >output")
    nodes.disks["host2"].die()
    if next_node:
        ranks.job.drain("host2", "--to", next_node)
    ranks.finish()
    assert nodes.user("host0", f"cat {nodes.scratch}/output") == "data\n"


def test_a_dead_disk_under_a_copy_in_use_holds_back_only_its_own_root(nodes, ferry):
    ranks = nodes.ranks(cwd=nodes.scratch, env={"HOME": str(ferry.root)})
    ranks.job.drain("host0", "--to", "host2")
    shell(ranks, f"echo data >output; echo lost >{ferry.directory}/other")
    nodes.disks["host2"].die()
    assert ranks.job.ferry("drain", "host2", "--to", "host1").status == 1
    (ferry.root / "orders/stop").touch()
    assert ranks.job.wait().status == 125
    assert nodes.user("host0", f"cat {nodes.scratch}/output") == "data\n"


@pytest.mark.parametrize("options, complaint", [
    (["--local-dir", ""], "--local-dir is empty"), (["--local-dir", "/"], "cannot be /"),
    (["--local-dir", "/a/", "--same-everywhere", "/a"], "given to both")])
def test_bad_declarations_are_bad_usage(ferry, options, complaint):
    for words in ["run", "--local", 1, *options, "true"], ["drain", *options, "local0"]:
        ended = ferry.command(*words)
        assert ended.status == 2 and complaint in ended.stderr
