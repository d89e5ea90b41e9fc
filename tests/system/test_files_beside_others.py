"""A moved group's local files meet the user's other work."""

import pytest

from harness import wait_until
from harness.cluster import PORT
from harness.scripted_ranks import ScriptedRanks
from test_files_go_home import STAGED, Standing


class WrongFiles(Exception):
    """Apart from AssertionError, so that a set-up which fails is no expected failure."""


def expect(found, wanted):
    if found != wanted:
        raise WrongFiles(f"{found!r} in place of {wanted!r}")


@pytest.fixture
def site(ferry, cluster):
    return Standing(ferry, cluster)


def drain(site):
    site.launch("-n", 1, "--spares", 2)
    site.job.drain("host0", "--to", "host1")


def copy_on(site, node):
    """Where `ferry status` says that the only group on that node has its working directory."""
    store, = site.job.node(node)["stores"]
    return store["copies"][str(site.ferry.directory)]


def listing(site):
    return set(site.ranks.run(0, "result = ' '.join(os.listdir())").split())


def pass_on_file(site, node, directory):
    """Makes new files there until rank 0 sees one. The watch is then running, and has seen all earlier files."""
    stem = site.run(node, "mktemp -u probe-XXXXXX").strip()

    def has_arrived():
        site.run(node, f"mktemp {directory}/{stem}-XXXXXX")
        return site.ranks.run(0, f"result = any(name.startswith('{stem}') for name in os.listdir())") == "True"
    wait_until(has_arrived, "a new file to reach the rank")


def test_a_joined_group_does_not_get_the_new_files_of_the_other(ferry, site):
    site.run("host1", "mkdir old; printf 1 >old/file")
    site.launch("-n", 2, "--spares", 1, cwd=ferry.make_directory(ferry.directory / "old"))
    site.job.drain("host1", "--to", "host2")
    site.run("host2", "mkdir old")
    site.job.drain("host0", "--to", "host2")
    pass_on_file(site, "host2", "old")
    site.ranks.must(1, "open('log', 'a').write('of 1')")
    pass_on_file(site, "host2", "old")
    site.ranks.must(0, "open('log', 'a').write('of 0')")
    site.end().ok()
    expect(site.files("host0")["old/log"], "of 0")


def test_output_that_a_cleaner_removes_from_the_drained_node_goes_home(site):
    site.launch("-n", 1, "--spares", 2)
    site.ranks.must(0, "open('old/day-1', 'w').write('1')")
    site.job.drain("host0", "--to", "host1")
    site.run("host0", "rm -r old")
    site.ranks.must(0, "open('old/day-2', 'w').write('2')")
    site.end().ok()
    expect(site.files("host0").get("old/day-1"), "1")


def test_other_work_on_the_destination_leaves_the_groups_files_alone(site):
    drain(site)
    pass_on_file(site, "host1", ".")
    site.run("host1", "mkdir -p old; printf other >old/file; printf other >old/output")
    site.end().ok()
    expect((site.files("host0")["old/file"], site.files("host1").get("old/output")), ("old/file", "other"))


def test_an_edit_of_the_copy_that_the_status_names_reaches_the_ranks(ferry, site):
    drain(site)
    copy = copy_on(site, "host1")
    assert f"{ferry.directory} is in {copy}\n" in site.job.ferry("status").ok().stdout
    site.run("host1", f"sed -i s/input/edited/ {copy}/input")
    assert site.ranks.run(0, "result = open('input').read()") == "edited"
    site.end().ok()
    assert site.files("host0") == {**STAGED, "input": "edited"}


def test_an_edit_at_the_real_path_stays_there_and_leaves_no_stray_file(site):
    site.run("host1", "printf input >input")
    drain(site)
    site.run("host1", "printf edited >draft")
    wait_until(lambda: "draft" in listing(site), "the draft to be passed on")
    site.run("host1", "mv draft input")
    wait_until(lambda: "draft" not in listing(site), "the draft to go")
    assert site.ranks.run(0, "result = open('input').read()") == "input"
    site.end().ok()
    assert (site.files("host0"), site.files("host1")) == (STAGED, {"input": "edited"})


@pytest.mark.parametrize("moves_on", [False, True])
def test_a_passed_file_goes_home_only_if_the_group_has_changed_it(site, moves_on):
    drain(site)
    site.run("host1", "printf user >kept; printf user >changed")
    wait_until(lambda: {"kept", "changed"} <= listing(site), "both files to be passed on")
    site.run("host1", "printf ' again' >>kept")
    wait_until(lambda: site.ranks.run(0, "result = subprocess.getoutput('cat kept')") == "user again", "the addition")
    site.ranks.must(0, "open('changed', 'w').write('group')")
    if moves_on:
        site.job.drain("host1", "--to", "host2")
        assert "kept" in listing(site)
    site.end().ok()
    assert site.files("host0") == {**STAGED, "changed": "group"}
    assert site.files("host1") == {"kept": "user again", "changed": "user"}


def test_no_file_is_passed_on_while_another_jobs_ranks_see_the_directory(ferry, site):
    drain(site)
    probes = ["one", "two", "three"]
    site.run("host1", f"touch {' '.join(probes)}")
    wait_until(lambda: set(probes) <= listing(site), "the probes to be passed on")
    go_on = ferry.root / "go-on"
    text = f"printf second >result; until [ -e {go_on} ]; do sleep 0.1; done"
    second = ferry.spawn(ferry.program, "run", "--local", "1", "--job", "second", "sh", "-c", text,
                         inside=site.network.inside("host1"),
                         env={"FERRY_HOME": str(ferry.make_directory(ferry.root / "second-home"))})
    wait_until(lambda: site.run("host1", "cat result || true"), "the second job's file")
    for probe in probes:  # each takes a turn of the watch, and one whole turn must follow the file
        site.run("host1", f"rm {probe}")
        wait_until(lambda probe=probe: probe not in listing(site), "the copy to go")
    go_on.touch()
    second.wait().ok()
    pass_on_file(site, "host1", ".")
    assert "result" not in listing(site)
    site.end().ok()
    assert (site.files("host0"), site.files("host1")["result"]) == (STAGED, "second")


def test_a_result_that_equals_the_removed_one_of_the_last_run_goes_home(site):
    drain(site)
    site.run("host0", "rm restart")
    site.ranks.must(0, "open('restart', 'w').write('restart')")
    site.end().ok()
    expect(site.files("host0").get("restart"), "restart")


def test_a_look_at_a_database_on_the_first_node_does_not_leave_it_outdated_with_status_0(site):
    count = """/usr/bin/python3 -c "import sqlite3; db = sqlite3.connect('db')
print(db.execute('select count(*) from t').fetchone()[0]); db.close()" """
    site.launch("-n", 1, "--spares", 2)
    site.ranks.must(0, "db = sqlite3.connect('db'); db.executescript('pragma journal_mode=wal; create table t(x)')")
    site.job.drain("host0", "--to", "host1")
    site.ranks.must(0, "db.executescript('insert into t values(1)'); db.close()")
    site.run("host0", count)
    if site.end().status != 125:
        expect(site.run("host0", count), "1\n")


@pytest.mark.parametrize("name", ["other/log", "old/file", "run/new/restart"],
                         ids=["another job's log", "staged input", "in a declared directory"])
def test_a_file_that_is_made_anew_on_a_wiped_first_node_gives_125_and_both_are_kept(site, name):
    write = f"mkdir -p $(dirname {name}); printf {{}} >{name}".format
    site.run("host0", "mkdir run")
    working = site.ferry.make_directory(site.ferry.root / "working")
    site.launch("-n", 1, "--spares", 2, "--wdir", working, "--local-dir", site.ferry.directory / "run")
    site.run("host0", write("first"))
    site.job.drain("host0", "--to", "host1")
    site.nodes.kill("host0")
    site.run("host0", "rm -r *; " + write("second"))
    site.nodes.start_agent("host0")
    ended = site.end()
    found = site.files("host0")
    (beside,) = (each for each in found if each.startswith(f"{name}.ferry-"))
    assert found == {**STAGED, name: "second", beside: "first"}
    assert ended.status == 125 and beside in ended.stderr


def test_a_stop_file_that_the_job_has_removed_does_not_stop_the_next_step(site):
    drain(site)
    site.job.ferry("undrain", "host0").ok()
    site.job.move([0], "host0")
    site.ranks.must(0, "open('restart', 'w').write('day 18')")
    pass_on_file(site, "host0", ".")
    site.run("host0", "touch STOP")
    site.ranks.must(0, "while not os.path.exists('STOP'): time.sleep(0.01)\nos.remove('STOP')")
    site.end().ok()
    expect("STOP" in site.files("host0"), False)


def test_the_scripts_log_stays_whole_if_the_job_renames_its_directory(ferry, site):
    go_on = ferry.root / "go-on"
    text = f"exec >old/log; echo before; until [ -e {go_on} ]; do sleep 0.1; done; echo after"
    script = ferry.spawn("sh", "-c", text, inside=site.network.inside("host0"))
    wait_until(lambda: site.files("host0").get("old/log"), "the log's first line")
    drain(site)
    site.ranks.must(0, "os.rename('old', 'new')")
    site.end().ok()
    go_on.touch()
    script.wait().ok()
    expect(site.files("host0")["new/log"], "before/after/")


def test_two_jobs_from_a_node_that_is_gone_each_leave_their_own_output(ferry, site):
    names, port = site.nodes.names[:2], PORT + 1
    env = {"FERRY_HOME": str(ferry.make_directory(ferry.root / "second-home")), "TMPDIR": ""}
    key, hostfile = ferry.root / "key", ferry.root / "second-hostfile"
    hostfile.write_text("".join(f"{name} slots=1 port={port}\n" for name in names))
    agents = [ferry.spawn("env", f"HOSTNAME={name}", ferry.program, "agent", "--listen", f"0.0.0.0:{port}",
                          "--key", key, inside=site.network.inside(name), env={"FERRY_HOME": env["FERRY_HOME"]})
              for name in names]
    for name, agent in zip(names, agents, strict=True):
        agent.wait_for(lambda name=name: site.network.hosts[name].shell(f"ss -Hltn sport = {port}"), "it to listen")

    def start_second(*words):
        job = ferry.start("--launcher", "none", "--key", key, "--hostfile", hostfile, "-n", 1, "--spares", 1, *words,
                          inside=site.network.inside("head"), env=env)
        ask = job.ferry
        job.ferry = lambda *arguments: ask(*arguments, env=env)
        return job

    second = ScriptedRanks(ferry.make_directory(ferry.root / "second-orders"), start_second)
    second.must(0, "open('output', 'w').write('day 1')")
    site.launch("-n", 1, "--spares", 2)
    site.job.drain("host0", "--to", "host1", "--stay-on")  # the second job is still there
    site.ranks.must(0, "os.remove('scrap')")
    second.job.drain("host0")
    site.nodes.power_off("host0")
    second.must(0, "open('output', 'w').write('day 2')")
    site.end().ok()
    second.finish()
    expect(site.run("host1", "cat output"), "day 2")
    expect(site.run("host1", "ls scrap || true"), "")


def test_a_file_that_a_rank_has_renamed_does_not_come_back_from_a_parted_sibling(site):
    site.launch("-n", 2, "--spares", 2, "--independent-ranks")
    site.job.drain("host0", "--to", "host1")
    site.ranks.must(0, "open('draft', 'w').write('1')")
    site.job.move([1], "host2")
    site.ranks.must(0, "os.rename('draft', 'page')")
    site.end().ok()
    expect("draft" in site.files("host0"), False)


def test_a_rename_does_not_take_along_what_has_replaced_the_file_at_home(site):
    drain(site)
    site.ranks.must(0, "os.rename('input', 'input.done')")
    site.run("host0", "printf next >input")
    site.end()
    found = site.files("host0")
    expect((found["input"], found["input.done"]), ("next", STAGED["input"]))


def test_a_passed_on_file_stays_while_a_rank_has_it_open(site):
    drain(site)
    site.run("host1", "touch results")
    wait_until(lambda: "results" in listing(site), "the file to be passed on")
    site.ranks.must(0, "results = open('results', 'a')")
    site.run("host1", "touch -d tomorrow results")
    pass_on_file(site, "host1", ".")
    site.ranks.must(0, "results.write('day 9'); results.close()")
    site.end().ok()
    expect(site.files("host0").get("results"), "day 9")


def test_a_node_keeps_its_own_ranks_output_beside_that_of_a_node_that_is_gone(site):
    site.launch("-n", 2, "--spares", 1)
    site.job.drain("host1", "--to", "host2")
    site.job.ferry("undrain", "host1").ok()
    site.job.move([0], "host1")
    site.job.drain("host0")
    for rank in 1, 0:
        site.ranks.must(rank, f"open('restart', 'w').write('of {rank}'); os.utime('restart', (1e9, 1e9 + 1 - {rank}))")
    site.nodes.power_off("host0")
    site.end().ok()
    expect(site.run("host1", "cat restart"), "of 1")
