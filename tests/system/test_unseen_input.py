"""Input and names that a plain listing of the rank's directories would miss or mistake."""

import pytest

from harness.own_disks import OwnDisks, hosts  # noqa: F401
from harness.steps import Steps
from test_local_directories import start_beside


def refusal(steps):
    """Of a real move, since the freeze makes a listing of its own."""
    moved = steps.job.ferry("move", 0, "--to", "host1")
    assert moved.status == 1
    return moved.stderr


@pytest.mark.parametrize("target", ["../latest", "../latest/day2", "../latest/../v2/day2"])
def test_what_a_link_leads_to_through_a_link_to_a_directory_is_compared(ferry, hosts, target):
    hosts.stage(hosts.names, f"mkdir -p run data/v2; echo old >data/v2/day2; ln -s data/v2 latest; ln -s {target} run/in")
    hosts.stage(["host0", "host2"], "echo new >data/v2/day2")
    steps = start_beside(ferry, hosts, "os.chdir(f'{disk}/run')")
    assert f"different file at {ferry.directory}/data/v2/day2," in refusal(steps)
    steps.move("host2")
    steps.finish()


@pytest.mark.privileged
@pytest.mark.parametrize("mode", ["711", "1777"])
def test_input_below_a_directory_that_no_listing_shows_is_compared(ferry, hosts, mode):
    for name, text in zip(hosts.names, "aba"):
        hosts.shell(name, f"mkdir run; cd run; mkdir -m {mode} in; mkdir in/may; echo {text} >in/may/grid; chown 1 in/may")
    steps = start_beside(ferry, hosts, "os.listdir(f'{disk}/run'); open(f'{disk}/run/in/may/grid').read()")
    assert f"different file at {ferry.directory}/run/in/may/grid," in refusal(steps)
    steps.move("host2")
    steps.finish()


@pytest.mark.parametrize("path", [".modelrc", ".model/settings"])
def test_settings_in_a_home_directory_below_the_working_one_are_compared(ferry, namespaces, path):
    ferry.environment["HOME"] = f"{ferry.directory}/user"
    hosts = ferry.own(OwnDisks(ferry, 3, slots=3))
    for name, text in zip(hosts.names, "aba"):
        hosts.stage([name], f"mkdir -p user/.model; echo {text} >user/{path}; touch user/.history-{name}")
    steps = Steps(ferry, hosts, f"os.listdir(); open('user/{path}').read()", "pass")
    assert f"different file at {ferry.directory}/user/{path}," in refusal(steps)
    steps.move("host2")
    steps.finish()


def test_input_that_an_outsider_replaces_all_the_time_is_compared(ferry, hosts):
    replacing = ("import os\nfor turn in range(10 ** 9):\n with open('../draft', 'w') as draft: draft.write(str(turn))\n"
                 " os.rename('../draft', 'tides'); turn or print('begun', flush=True)")
    hosts.stage(hosts.names, "mkdir run; echo old >run/tides")
    ferry.spawn("env", "-C", "run", "/usr/bin/python3", "-c", replacing,
                inside=hosts.network.inside("host0")).wait_for_output("begun")
    steps = start_beside(ferry, hosts, "open(f'{disk}/run/tides').read()")
    assert f"different file at {ferry.directory}/run/tides," in refusal(steps)
    steps.finish()


def test_the_interpreter_of_a_script_that_the_rank_has_run_is_compared(ferry, hosts):
    hosts.stage(hosts.names, 'mkdir bin env; cp /bin/sh env; echo "#!$PWD/env/sh" >bin/tool; chmod +x bin/tool')
    hosts.stage(["host1"], "echo >>env/sh")
    steps = start_beside(ferry, hosts, "assert os.system(f'{disk}/bin/tool') == 0")
    assert f"different file at {ferry.directory}/env/sh," in refusal(steps)
    steps.move("host2")
    steps.finish()


def test_a_library_that_a_program_has_loaded_is_compared(ferry, hosts):
    hosts.stage(hosts.names, 'mkdir lib; cp /lib/x86_64-linux-gnu/libselinux.so.1 lib')
    hosts.stage(["host1"], "echo >>lib/libselinux.so.1")
    steps = start_beside(ferry, hosts, "assert os.system(f'LD_LIBRARY_PATH={disk}/lib ls') == 0")
    assert f"different file at {ferry.directory}/lib/libselinux.so.1," in refusal(steps)
    steps.move("host2")
    steps.finish()


@pytest.mark.parametrize("change", ["open('grid', 'r+').write('x')", "os.remove('grid')"], ids=["changed", "removed"])
@pytest.mark.parametrize("size", ["65M", "5G"])
def test_another_large_file_with_the_originals_size_and_time_is_kept(ferry, hosts, change, size):
    for name, text in zip(hosts.names, "aba"):
        hosts.stage([name], f"echo {text} >grid; truncate -s {size} grid; touch -d @1 grid")
    steps = Steps(ferry, hosts, change, "pass")
    assert f"{ferry.directory}/grid," in refusal(steps)
    assert hosts.shell("host1", "head -n 1 grid") == "b\n"
    if size == "65M":
        steps.move("host2")
    steps.finish()


@pytest.mark.parametrize("owner", ["destination", "rank"])
def test_a_directory_with_the_mode_1700_is_like_any_other(ferry, hosts, owner):
    if owner == "rank":
        steps = Steps(ferry, hosts, "os.mkdir('box', 0o1700)", "assert os.stat('box').st_mode == 0o41700")
        steps.move("host1")
    else:
        hosts.stage(["host1"], "mkdir -m 1700 box; touch -d @1 box")
        steps = Steps(ferry, hosts, "pass", "pass")
        assert f"only the destination has {ferry.directory}/box," in refusal(steps)
    steps.finish()
