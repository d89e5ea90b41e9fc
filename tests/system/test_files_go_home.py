"""When a job ends, the local files of ranks that have moved return to their first nodes."""

import os
import signal
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from harness import FERRY, HoldPoints, wait_until
from harness.cluster import PORT
from harness.processes import of_those_left, send_signal
from harness.scripted_ranks import ScriptedRanks
from harness.slurm import Slurm
from harness.sshd import SshHosts

STAGE = "mkdir old; for name in restart scrap moved old/file input; do printf $name >$name; done; sync -f ."
CHANGE = """
open("restart", "w").write("day 18")
os.remove("scrap"); os.rename("moved", "old/moved"); os.rename("old", "new")
os.mkdir("out"); open("out/history", "w").write("nine days")
"""
STAGED = {name: name for name in ("restart", "scrap", "moved", "old/file", "input")}
CHANGED = {"restart": "day 18", "new/moved": "moved", "new/file": "old/file", "input": "input",
           "out/history": "nine days"}

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")


class Site:
    """A job whose nodes each have the working directory on a disk of their own."""

    def __init__(self, ferry: Any, network: Any) -> None:
        self.ferry, self.network = ferry, network

    def run(self, name: str, script: str) -> str:
        return str(self.ferry.execute("sh", "-ec", script, inside=self.network.inside(name)).ok().stdout)

    def start(self, launch: Callable[..., Any]) -> None:
        self.orders = self.ferry.make_directory(self.ferry.root / "orders")
        self.ranks = ScriptedRanks(self.orders, launch)
        self.job = self.ranks.job

    def files(self, name: str, skipped: str = "") -> dict[str, str]:
        """With those of ferry's hidden directories, and with symbolic links."""
        show = r"head -c 99 $0 | tr \\n / | tr -c [:print:] .; echo"
        lines = self.run(name, f"find . {skipped} ! -type d -printf '%P=' -exec sh -c '{show}' {{}} ';'")
        return dict(line.split("=", 1) for line in lines.splitlines())

    def sealed_files(self, name: str) -> dict[str, str]:
        """Of a drained node whose files are still away, without its one seal and as before any early copy."""
        files = self.files(name, "! -name '.ferry-store-early-*' ! -name '.ferry-store-draft-*'")
        if files.get("out/history") == CHANGED["out/history"]:
            del files["out/history"]
        if files.get("restart") == CHANGED["restart"]:
            files["restart"] = STAGED["restart"]
        (seal,) = (path for path in files if path.startswith(".ferry-store-seal-"))
        del files[seal]
        return files

    def end(self) -> Any:
        (self.orders / "stop").touch()
        return self.job.wait()

    def recover(self, *options: Any) -> Any:
        return self.ferry.command("recover", *options, inside=self.network.inside("head"))

    def check_at_home(self) -> None:
        assert self.files("host0") == CHANGED
        assert self.run("host1", "ls -A") == ""
        assert not list(self.ferry.home.glob("returns/*"))


class Standing(Site):
    def __init__(self, ferry: Any, cluster: Any, loses_power: bool = False) -> None:
        self.holds = HoldPoints(ferry)
        disks = {"disk_directory" if loses_power else "private_directory": ferry.directory}
        self.nodes = cluster(3, agent_env=self.holds.environment, **disks)
        super().__init__(ferry, self.nodes.network)
        self.run("host0", STAGE)

    def launch(self, *options: Any, **keywords: Any) -> None:
        self.start(lambda *words: self.nodes.start(*options, *words, **keywords))

    def drain_and_change(self) -> "Standing":
        self.launch("-n", 1, "--spares", 2)
        self.job.drain("host0", "--to", "host1")
        self.ranks.must(0, CHANGE)
        return self

    def power_on(self, name: str) -> None:
        self.network.reconnect(name)
        self.nodes.start_agent(name)


@pytest.fixture
def site(ferry, cluster):
    return Standing(ferry, cluster)


def test_changes_are_at_home_when_the_launcher_returns(site):
    site.drain_and_change()
    assert site.sealed_files("host0") == STAGED
    assert "ferry recover" not in site.end().ok().stderr
    site.check_at_home()


@pytest.mark.parametrize("how, status", [("failure", 3), ("stop", 143), ("interrupt", 130), ("node loss", 125)])
def test_a_job_that_does_not_succeed_brings_its_files_back_too(site, how, status):
    site.launch("-n", 2, "--spares", 1, "--node-timeout", 5)
    site.job.drain("host0", "--to", "host2")
    site.ranks.must(0, CHANGE)
    {"failure": lambda: site.ranks.begin(0, "os._exit(3)"),
     "stop": lambda: site.job.ferry("stop").ok(),
     "interrupt": lambda: site.job.process.send_signal(signal.SIGINT),
     "node loss": lambda: site.nodes.power_off("host1")}[how]()
    assert site.job.wait().status == status
    assert (site.files("host0"), site.files("host2")) == (CHANGED, {})


def test_files_go_home_without_a_launcher(ferry, site):
    site.drain_and_change()
    wait_until(lambda: list(ferry.home.glob("returns/*.launcher.json")), "the launcher's record")
    site.job.process.kill()
    site.end()
    wait_until(lambda: site.run("host1", "ls -A") == "", "the store to go")
    assert site.files("host0") == CHANGED
    site.job.ferry("attach").ok()
    site.check_at_home()


@pytest.mark.parametrize("stops", [["host1", "host2", "host1"], ["host1", "host0"], ["host1", "host0", "host2"]],
                         ids="-".join)
def test_the_changes_on_every_node_of_a_journey_count(site, stops):
    site.launch("-n", 1, "--spares", 2)
    for index, name in enumerate(stops):
        site.job.move([0], name)
        site.ranks.must(0, CHANGE if index == 0 else f"open('input', 'a').write(' {name}')")
    site.end().ok()
    assert site.files("host0") == {**CHANGED, "input": " ".join(["input", *stops[1:]])}
    assert site.files("host1") == site.files("host2") == {}


def test_joined_groups_with_equal_names_each_get_their_own(site):
    site.launch("-n", 3)
    site.job.drain("host0", "host1", "--to", "host2")
    for rank in range(3):
        site.ranks.must(rank, f"open('restart', 'w').write('of {rank}')")
    site.end().ok()
    assert [site.files(name) for name in site.nodes.names] == [
        {**STAGED, "restart": "of 0"}, {"restart": "of 1"}, {"restart": "of 2"}]


def test_parted_ranks_each_bring_their_own_changes(site):
    site.launch("-n", 3, "--spares", 2, "--independent-ranks")
    site.job.move([0], "host1")
    site.job.move([1], "host2")
    site.ranks.must(0, CHANGE)
    site.ranks.must(1, "open('input', 'w').write('by 1')")
    site.ranks.must(2, "open('stayed', 'w').write('by 2')")
    site.end().ok()
    assert site.files("host0") == {**CHANGED, "input": "by 1", "stayed": "by 2"}


@pytest.mark.parametrize("remover", [0, 1])
def test_a_file_that_a_rank_has_removed_does_not_come_back_from_a_parted_sibling(site, remover):
    site.launch("-n", 2, "--spares", 2, "--independent-ranks")
    site.job.drain("host0", "--to", "host1")
    site.ranks.must(remover, "open('page', 'w').write('1'); open('scrap', 'w').write('2')")
    site.ranks.must(remover, "open('kept', 'w').write('3')")
    site.job.move([1], "host2")
    site.ranks.must(remover, "os.remove('page'); os.remove('scrap')")
    site.end().ok()
    assert site.files("host0") == {name: text for name, text in {**STAGED, "kept": "3"}.items() if name != "scrap"}


def test_a_file_that_a_rank_has_removed_on_the_first_node_stays_removed(site):
    site.launch("-n", 2, "--spares", 2, "--independent-ranks")
    site.ranks.must(0, "open('page', 'w').write('1')")
    site.job.move([1], "host1")
    site.ranks.must(0, "os.remove('page')")
    site.end().ok()
    assert site.files("host0") == STAGED


@pytest.mark.parametrize("worker", [0, 1])
def test_a_parted_siblings_duplicates_leave_no_trace(site: Standing, worker: int) -> None:
    """The sibling's duplicates are older than what the worker has at its last move."""
    site.launch("-n", 2, "--spares", 2, "--independent-ranks", "--no-spread")
    site.job.drain("host0", "--to", "host1")
    site.ranks.must(worker, "os.mkdir('tmp'); os.rename('input', 'taken')\n"
                            "for name in 'draft', 'page', 'log', 'tmp/part': open(name, 'w').write(name)")
    site.job.move([worker], "host2")
    site.ranks.must(worker, "open('page', 'w').write('2'); os.rename('taken', 'input')")
    site.job.move([worker], "host1")
    site.job.move([worker], "host2")
    site.ranks.must(worker, "os.remove('page'); os.rename('draft', 'final'); open('log', 'a').write('2')\n"
                            "os.remove('tmp/part'); os.rmdir('tmp')")
    site.end().ok()
    assert site.files("host0") == {**STAGED, "final": "draft", "log": "log2"}
    assert site.run("host0", "find . -type d").split() == [".", "./old"]


def test_a_file_that_was_removed_on_a_first_node_stays_removed_under_a_new_agent(site: Standing) -> None:
    site.launch("-n", 2, "--spares", 2, "--independent-ranks")
    site.ranks.must(0, "open('page', 'w').write('1')")
    site.job.move([1], "host1")
    site.ranks.must(0, "os.remove('page')")
    site.job.drain("host0", "--to", "host2")
    site.nodes.restart("host0")
    site.end().ok()
    assert site.files("host0") == STAGED


def test_a_removal_that_only_the_first_node_knows_of_bars_its_drain(site: Standing) -> None:
    site.launch("-n", 2, "--spares", 2, "--independent-ranks")
    site.job.move([1], "host1")
    site.ranks.begin(1, "MPI.Finalize()")
    site.ranks.begin(0, "os.remove('scrap'); MPI.Finalize(); os._exit(0)")
    site.job.wait_for(lambda: site.job.rank(0)["state"] == "exited", "rank 0 to exit")
    refused = site.job.ferry("drain", "host0")
    assert refused.status == 1 and "--accept exited-files" in refused.stderr
    site.end().ok()
    assert "scrap" not in site.files("host0")


def test_the_launchers_own_log_on_the_first_node_is_whole(ferry, site):
    ferry.program, program = "sh", ferry.program
    try:
        script = f'exec >>log; {program} "$0" "$@" && cat restart'
        orders = ferry.make_directory(ferry.root / "orders")
        job = ferry.start(script, "run", "--launcher", "none", "--key", ferry.root / "key", "--hostfile",
                          ferry.root / "hostfile", "-n", 1, "--spares", 2, "/usr/bin/python3", "-c",
                          f"""import os, time
from mpi4py import MPI
print("before", flush=True)
while not os.path.exists("{orders}/stop"): time.sleep(0.01)
print("after", flush=True)
{CHANGE}""", subcommand="-c", inside=site.network.inside("host0"))
    finally:
        ferry.program = program
    job.wait_running().drain("host0", "--stay-on")
    (orders / "stop").touch()
    job.wait().ok()
    assert site.files("host0") == {**CHANGED, "log": "before/after/day 18"}


@pytest.mark.parametrize("age", ["tomorrow", "yesterday"])
def test_a_file_that_has_changed_at_home_too_is_kept_beside_the_jobs(site, age):
    site.launch("-n", 1, "--spares", 2)
    site.job.drain("host0", "--to", "host1")
    # This comes first, since it would otherwise race with the early copy of the rank's change.
    site.run("host0", f"printf edited >restart; printf edited >scrap; touch -d {age} restart")
    site.ranks.must(0, CHANGE)
    ended = site.end()
    found = site.files("host0")
    (beside,) = (name for name in found if name.startswith("restart.ferry-"))
    assert found == {**CHANGED, "restart": "edited", beside: "day 18", "scrap": "edited"}
    assert ended.status == 125 and beside in ended.stderr and "scrap" in ended.stderr


def test_if_the_first_node_is_gone_the_files_get_their_names_where_the_group_ended(ferry, site):
    site.run("host1", "printf staged >restart")
    site.drain_and_change()
    site.nodes.power_off("host0")
    said = site.end().ok().stderr
    site.recover("--gone", "host0").ok()
    found = site.files("host1")
    (aside,) = (name for name in found if name.startswith("restart.before-"))
    assert found == {**CHANGED, aside: "staged"}
    assert "host0 is gone" in said and "on host1" in said and f"{ferry.directory}/out" in said


def test_recover_mends_a_first_node_that_was_only_cut_off(ferry, site):
    site.drain_and_change()
    site.network.isolate("host0")
    assert "ferry recover" in site.end().ok().stderr
    assert site.sealed_files("host0") == STAGED and site.run("host1", "tar c . >/dev/null; cat restart") == "day 18"
    site.run("host1", "rm input")
    assert "--gone host0" in site.recover().ok().stderr
    site.nodes.kill("host0")
    site.power_on("host0")
    site.recover().ok()
    assert site.files("host0") == CHANGED
    assert site.files("host1") == {name: text for name, text in CHANGED.items() if name != "input"}
    assert not list(ferry.home.glob("returns/*"))


@pytest.mark.parametrize("is_rerun", [True, False])
def test_no_job_begins_on_a_node_that_has_missed_its_files(ferry: Any, site: Standing, is_rerun: bool) -> None:
    site.drain_and_change()
    name = site.job.status()["job"]
    site.nodes.power_off("host0")
    site.end().ok()
    site.power_on("host0")
    if is_rerun:
        refused = site.nodes.start("-n", 1, "--spares", 2, "--job", name, "cat", "restart").wait()
        assert (refused.status, refused.stdout) == (125, "") and "ferry recover" in refused.stderr
        site.recover().ok()
    assert site.nodes.start("-n", 1, "--spares", 2, "cat", "restart").wait().ok().stdout.strip() == "day 18"
    assert not list(ferry.home.glob("returns/*"))


def test_a_node_that_has_missed_only_new_files_takes_the_next_job(site: Standing) -> None:
    site.launch("-n", 1, "--spares", 2)
    site.job.drain("host0", "--to", "host1")
    site.nodes.power_off("host0")
    site.ranks.must(0, "open('result', 'w').write('1')")
    site.end().ok()
    site.power_on("host0")
    site.nodes.start("-n", 1, "--spares", 2, "true").wait().ok()


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_copy_stays_for_a_first_node_with_a_deadline(ferry: Any, site: Standing, is_lost: bool) -> None:
    site.launch("-n", 1, "--spares", 2)
    site.job.drain("host0", "--to", "host1", "--deadline", 600)
    site.ranks.must(0, CHANGE)
    said = site.end().ok().stderr
    assert f"host1 keeps a copy in {ferry.directory}/.ferry-store-" in said and "--drop-copies" in said
    site.nodes.start("-n", 1, "--spares", 2, "mv", "restart", "taken").wait().ok()
    assert "--drop-copies" in site.recover().ok().stderr
    site.run("host0", "test ! -e restart; mv taken restart")
    if is_lost:
        site.nodes.power_off("host0")
        site.recover("--gone", "host0").ok()
        assert site.files("host1") == CHANGED
    else:
        site.recover("--drop-copies").ok()
        site.check_at_home()


def test_the_scripts_own_node_never_counts_as_gone(ferry: Any, site: Standing) -> None:
    nodes = "--launcher", "none", "--key", ferry.root / "key", "--hostfile", ferry.root / "hostfile"
    site.start(lambda *words: ferry.start(*nodes, "-n", 1, "--spares", 2, *words, inside=site.network.inside("host0")))
    site.job.drain("host0", "--to", "host1", "--stay-on")
    site.ranks.must(0, CHANGE)
    agent, host = site.job.node("host0")["pid"], site.network.hosts["host0"]
    host.shell("nft 'add table ip wall; add chain ip wall in { type filter hook input priority 0; }; "
               f"add rule ip wall in tcp dport {PORT} drop'")
    os.kill(agent, signal.SIGKILL)
    ended = site.end()
    assert ended.status == 125 and "the local files of host0 may be outdated" in ended.stderr


@pytest.mark.parametrize("point", ["home.staged", "home.step"])
def test_a_disk_that_is_wiped_within_the_return_loses_nothing(site: Standing, point: str) -> None:
    site.launch("-n", 1, "--spares", 2)
    site.ranks.must(0, "open('early', 'w').write('1')")
    site.job.drain("host0", "--to", "host1")
    site.ranks.must(0, "open('late', 'w').write('2')")
    site.holds.arm(point)
    (site.orders / "stop").touch()
    site.holds.wait(point)
    site.run("host0", "find . -mindepth 1 -delete")
    site.holds.release(point)
    site.job.wait().ok()
    assert site.files("host0") == {**STAGED, "early": "1", "late": "2"}


def test_output_gets_its_name_back_in_a_working_directory_that_was_wiped(site: Standing) -> None:
    site.launch("-n", 1, "--spares", 2)
    site.ranks.must(0, "os.mkdir('out'); open('out/result', 'w').write('1'); open('log', 'w').write('2')")
    site.job.drain("host0", "--to", "host1")
    site.run("host0", "find . -mindepth 1 -delete")
    site.end().ok()
    assert site.files("host0") == {"out/result": "1", "log": "2"}


def test_an_outdated_early_copy_does_not_hide_that_the_working_directory_was_wiped(site: Standing) -> None:
    site.launch("-n", 1, "--spares", 1)
    site.ranks.must(0, "open('result', 'w').write('1')")
    site.job.drain("host0")
    site.run("host0", "find . -mindepth 1 -delete")
    site.ranks.must(0, "open('log', 'w').write('2')")
    site.job.wait_for(lambda: "log" in site.run("host0", "ls"), "the early copy")
    site.ranks.must(0, "open('log', 'w').write('3')")
    site.end().ok()
    assert site.files("host0") == {"result": "1", "log": "3"}


def test_changes_go_home_into_a_directory_that_the_job_had_closed(site: Standing) -> None:
    site.launch("-n", 1, "--spares", 2)
    site.ranks.must(0, "os.mkdir('closed', 0o600); os.mkdir('again', 0o600)")
    site.job.drain("host0", "--to", "host1")
    site.ranks.must(0, "for name in 'closed', 'again': os.chmod(name, 0o700); open(name + '/file', 'w').write('1')")
    site.ranks.must(0, "os.chmod('again', 0o600)")
    site.end().ok()
    assert site.run("host0", "stat -c %a closed again; chmod 700 again").split() == ["700", "600"]
    assert site.files("host0") == {**STAGED, "closed/file": "1", "again/file": "1"}


def test_a_first_node_that_has_come_back_empty_gets_all_its_files(site):
    site.drain_and_change()
    site.nodes.kill("host0")
    site.run("host0", "rm -r *")
    site.nodes.start_agent("host0")
    site.end().ok()
    site.check_at_home()


def test_a_first_node_that_is_up_with_outdated_copies_gives_125_until_recovered(site):
    site.drain_and_change()
    site.nodes.kill("host0")
    ended = site.end()
    assert ended.status == 125 and "ferry recover" in ended.stderr
    assert site.recover().status == 1
    assert site.sealed_files("host0") == STAGED
    site.nodes.start_agent("host0")
    site.recover().ok()
    site.check_at_home()


def test_a_full_disk_at_home_changes_nothing_there(ferry, site):
    site.drain_and_change()
    site.network.hosts["host0"].shell(f"mount -o remount,size=1M {ferry.directory}")
    site.ranks.must(0, "open('large', 'wb').write(b'x' * 4000000)")
    ended = site.end()
    assert ended.status == 125 and "host0" in ended.stderr
    assert site.sealed_files("host0") == STAGED
    site.network.hosts["host0"].shell(f"mount -o remount,size=64M {ferry.directory}")
    site.recover().ok()
    assert site.files("host0") == {**CHANGED, "large": "x" * 99}


def test_a_first_node_that_stands_still_in_the_return_does_not_hold_the_launcher(site):
    site.drain_and_change()
    site.holds.arm("home.staged")
    (site.orders / "stop").touch()
    site.holds.wait("home.staged")
    site.nodes.pause("host0")
    ended = site.job.wait()
    assert ended.status == 125 and "ferry recover" in ended.stderr
    site.nodes.restart("host0")
    site.recover().ok()
    site.check_at_home()


@pytest.mark.parametrize("point", ["running", "home.staged", "home.step", "home.durable", "returned"])
def test_recover_finishes_after_a_loss_of_power(ferry, cluster, point):
    site = Standing(ferry, cluster, loses_power=True).drain_and_change()
    wait_until(lambda: list(ferry.home.glob("returns/*")), "the record")
    if point != "returned":
        site.ranks.must(0, "subprocess.check_call(['sync', '-f', '.'])")
    if point == "returned":
        site.end().ok()
    elif point != "running":
        site.holds.arm(point)
        (site.orders / "stop").touch()
        site.holds.wait(point)
    site.job.process.kill()
    for name in site.nodes.names:
        site.network.isolate(name)
        site.nodes.pause(name)
    for name in site.nodes.names:
        site.nodes.power_off(name)
    for name in site.nodes.names:
        site.power_on(name)
    site.recover().ok()
    site.nodes.power_off("host0")
    assert site.files("host0") == CHANGED
    if point != "returned":
        site.check_at_home()


def test_a_node_that_rejoins_clears_the_copy_of_a_move_that_never_committed(ferry, cluster):
    site = Standing(ferry, cluster, loses_power=True)
    site.launch("-n", 1, "--spares", 2)
    site.holds.arm("destination.commit")
    move = ferry.spawn(FERRY, "move", 0, "--to", "host1", inside=site.network.inside("head"))
    site.holds.wait("destination.commit")
    site.run("host1", "sync -f .")
    site.nodes.power_off("host1")
    assert site.run("host1", "ls -A")
    site.power_on("host1")
    assert move.wait().status == 1
    wait_until(lambda: site.run("host1", "ls -A") == "", "the copy to go")
    site.ranks.must(0, CHANGE)
    site.end().ok()
    site.check_at_home()


def test_recover_needs_no_record_and_spares_a_running_job(ferry, site):
    site.drain_and_change()
    nodes = "--launcher", "none", "--key", ferry.root / "key", "--hostfile", ferry.root / "hostfile"
    site.recover(*nodes).ok()
    assert site.sealed_files("host0") == STAGED
    site.job.process.kill()
    for name in site.nodes.names:
        site.nodes.restart(name)
    for record in ferry.home.glob("returns/*"):
        record.unlink()
    site.recover(*nodes, "--local-dir", ferry.directory).ok()
    site.check_at_home()


def test_recover_names_a_record_of_another_format(ferry):
    records = ferry.make_directory(ferry.home / "returns")
    (records / "1.launcher.json").write_text('{"format": 2}')
    ferry.give(records / "1.launcher.json")
    refused = ferry.command("recover")
    assert refused.status == 1 and "format 2" in refused.stderr


@pytest.fixture
def by_ssh(ferry):
    hosts = ferry.own(SshHosts(ferry, 2))
    for name in hosts.names:
        hosts.network.make_private(name, ferry.directory)
    site = Site(ferry, hosts.network)
    site.run("host0", STAGE)
    site.start(lambda *words: hosts.start("--host", "host0,host1", "--spares", 1, "--rejoin", "manual", *words))
    site.job.drain("host0")
    site.ranks.must(0, CHANGE)
    return site, hosts


@needs_root
@pytest.mark.privileged
def test_ssh_starts_an_agent_on_a_first_node_that_has_none(by_ssh):
    site, hosts = by_ssh
    hosts.power_off("host0")
    hosts.power_on("host0")
    site.end().ok()
    site.check_at_home()


@needs_root
@pytest.mark.privileged
def test_recover_starts_agents_by_ssh(ferry, by_ssh):
    site, hosts = by_ssh
    wait_until(lambda: list(ferry.home.glob("returns/*")), "the record")
    site.job.process.kill()
    for name in hosts.names:
        hosts.power_off(name)
    for name in hosts.names:
        hosts.power_on(name)
    site.recover().ok()
    site.check_at_home()


def ferrys_own_processes(ferry):
    """The launcher, its watch and the agents."""
    names = of_those_left(lambda pid: (pid, Path(f"/proc/{pid}/comm").read_text()), ferry.processes())
    return [pid for pid, name in names if name == "ferry\n"]


@needs_root
@pytest.mark.privileged
@pytest.mark.parametrize("end", ["agent gone", "time limit", "blackout"])
def test_under_slurm(ferry, end):
    """Slurm's own files and the batch's output stay in the shared directory."""
    slurm = ferry.own(Slurm(ferry, 3))
    disk = ferry.make_directory(ferry.directory / "disk")
    for name in slurm.hosts.values():
        slurm.network.make_private(name, disk)
    site = Site(ferry, slurm.network)
    site.run("host1", "cd disk; " + STAGE)
    (ferry.directory / "rank.py").write_text(f"""import os, time
from mpi4py import MPI
def wait(name):
    while not os.path.exists(f"{ferry.directory}/{{name}}"): time.sleep(0.01)
wait("go")
os.chdir("disk")
if MPI.COMM_WORLD.rank == 1:
    exec({CHANGE!r})
    open("{ferry.directory}/changed", "w")
wait("stop")""")
    batch = slurm.submit("--nodes=3", "--no-kill", "--wrap",
                         f"{FERRY} run -n 2 --spares 1 --assume-no-kill /usr/bin/python3 rank.py")
    batch.wait_for(lambda: '"running"' in slurm.command(FERRY, "status", "--json").stdout, "the job to run")
    agent = slurm.command(FERRY, "status", "--json").json()["nodes"][1]["pid"]
    slurm.command(FERRY, "drain", "n1", "--to", "n2").ok()
    (ferry.directory / "go").touch()
    wait_until((ferry.directory / "changed").exists, "the changes")
    if end == "agent gone":
        os.kill(agent, signal.SIGKILL)
        (ferry.directory / "stop").touch()
    else:
        wait_until(lambda: list(ferry.home.glob("returns/*")), "the record")
        agents = [node["pid"] for node in slurm.command(FERRY, "status", "--json").json()["nodes"]]
        if end == "blackout":  # the agents die first, since Slurm wakes what it ends, and gives it SIGTERM
            processes = ferrys_own_processes(ferry)
            assert set(agents) < set(processes)
            send_signal(processes, signal.SIGSTOP)
            send_signal(agents, signal.SIGKILL)
        slurm.command("scancel", "--signal=KILL", "--full", 1).ok()
        batch.wait()
        if end == "blackout":
            rerun = slurm.submit("--nodes=3", "--wrap", f"{FERRY} run -n 2 --spares 1 --assume-no-kill true")
            assert rerun.wait().status == 125 and "may be outdated" in (ferry.directory / "err").read_text()
        batch = slurm.submit("--nodes=3", "--wrap", f"{FERRY} recover")
    assert batch.wait().status == 0, (ferry.directory / "err").read_text()
    found = {name[5:]: text for name, text in site.files("host1").items() if name.startswith("disk/")}
    assert (found, site.run("host2", "ls -A disk")) == (CHANGED, "")
