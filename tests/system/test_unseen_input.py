"""Input and names that a plain listing of the rank's directories would miss or mistake."""

import pytest

from harness.own_disks import OwnDisks, hosts, seen_by  # noqa: F401
from harness.steps import Steps
from test_local_directories import list_disk, move_and_compare, start_beside


@pytest.mark.parametrize("target", ["../latest", "../latest/day2", "../latest/../v2/day2"])
def test_what_a_link_leads_to_through_a_link_to_a_directory_travels(ferry, hosts, target):
    hosts.stage(hosts.names, f"mkdir -p run data/v2; echo old >data/v2/day2; ln -s data/v2 latest; ln -s {target} run/in")
    hosts.stage(["host0", "host2"], "echo new >data/v2/day2")
    path = "in" if target.endswith("day2") else "in/day2"
    steps = start_beside(ferry, hosts, "os.chdir(f'{disk}/run')", f"assert open('{path}').read() == 'new\\n'")
    move_and_compare(ferry, hosts, steps, ["host1", "host2"])


@pytest.mark.privileged
@pytest.mark.parametrize("mode", ["711", "1777"])
def test_input_below_a_directory_that_no_listing_shows_travels(ferry, hosts, mode):
    for name, text in zip(hosts.names, "aba"):
        hosts.shell(name, f"mkdir run; cd run; mkdir -m {mode} in; mkdir in/may; echo {text} >in/may/grid; chown 1 in/may")
    steps = start_beside(ferry, hosts, "os.listdir(f'{disk}/run'); open(f'{disk}/run/in/may/grid').read()")
    move_and_compare(ferry, hosts, steps, ["host1", "host2"])


@pytest.mark.parametrize("path", [".modelrc", ".model/settings"])
def test_settings_in_a_home_directory_below_the_working_one_travel(ferry, namespaces, path):
    ferry.environment["HOME"] = f"{ferry.directory}/user"
    hosts = ferry.own(OwnDisks(ferry, 3, slots=3))
    for name, text in zip(hosts.names, "aba"):
        hosts.stage([name], f"mkdir -p user/.model; echo {text} >user/{path}; touch user/.history-{name}")
    steps = Steps(ferry, hosts, f"os.listdir(); open('user/{path}').read()", "pass")
    move_and_compare(ferry, hosts, steps, ["host1", "host2"])


def test_input_that_an_outsider_replaces_all_the_time_travels(ferry, hosts):
    replacing = ("import os\nfor turn in range(10 ** 9):\n with open('../draft', 'w') as draft: draft.write(str(turn))\n"
                 " os.rename('../draft', 'tides'); turn or print('begun', flush=True)")
    hosts.stage(hosts.names, "mkdir run; echo old >run/tides")
    ferry.spawn("env", "-C", "run", "/usr/bin/python3", "-c", replacing,
                inside=hosts.network.inside("host0")).wait_for_output("begun")
    steps = start_beside(ferry, hosts, "open(f'{disk}/run/tides').read()", "int(open(f'{disk}/run/tides').read())")
    steps.move("host1")
    steps.finish()
    assert hosts.shell("host1", "cat run/tides") == "old\n"


def test_the_interpreter_of_a_script_that_the_rank_has_run_travels(ferry, hosts):
    hosts.stage(hosts.names, 'mkdir bin env; cp /bin/sh env; echo "#!$PWD/env/sh" >bin/tool; chmod +x bin/tool')
    hosts.stage(["host1"], "echo >>env/sh")
    steps = start_beside(ferry, hosts, *2 * ["assert os.system(f'{disk}/bin/tool') == 0"])
    move_and_compare(ferry, hosts, steps, ["host1", "host2"])


def test_a_library_that_a_program_has_loaded_travels(ferry, hosts):
    hosts.stage(hosts.names, 'mkdir lib; cp /lib/x86_64-linux-gnu/libselinux.so.1 lib')
    hosts.stage(["host1"], "echo >>lib/libselinux.so.1")
    steps = start_beside(ferry, hosts, *2 * ["assert os.system(f'LD_LIBRARY_PATH={disk}/lib ls') == 0"])
    move_and_compare(ferry, hosts, steps, ["host1", "host2"])


@pytest.mark.parametrize("change", ["open('grid', 'r+').write('x')", "os.remove('grid')"], ids=["changed", "removed"])
@pytest.mark.parametrize("size", ["65M", "5G"])
def test_another_large_file_with_the_originals_size_and_time_is_kept(ferry, hosts, change, size):
    for name, text in zip(hosts.names, "aba"):
        hosts.stage([name], f"echo {text} >grid; truncate -s {size} grid; touch -d @1 grid")
    steps = Steps(ferry, hosts, change, "pass")
    own = [list_disk(hosts, node, ferry.directory) for node in ("host1", "host2")]
    for node in "host1", "host2":
        steps.move(node)
        grid = seen_by(steps.job, 0, ferry.directory / "grid")
        if "remove" in change:
            assert not grid.exists()
        else:
            with grid.open() as file:
                assert file.readline() == "x\n"
    steps.finish()
    assert [list_disk(hosts, node, ferry.directory) for node in ("host1", "host2")] == own
    assert hosts.shell("host1", "head -n 1 grid") == "b\n"


@pytest.mark.parametrize("owner", ["destination", "rank"])
def test_a_directory_with_the_mode_1700_is_like_any_other(ferry, hosts, owner):
    if owner == "rank":
        steps = Steps(ferry, hosts, "os.mkdir('box', 0o1700)", "assert os.stat('box').st_mode == 0o41700")
    else:
        hosts.stage(["host1"], "mkdir -m 1700 box; touch -d @1 box")
        steps = Steps(ferry, hosts, "pass", "assert os.listdir() == []")
    move_and_compare(ferry, hosts, steps)
