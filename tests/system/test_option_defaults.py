"""Site files give defaults for options."""

import os

import pytest

from harness import FERRY, program

ENDS = program("launch/ends")
RANKS = ["sh", "-c", "echo $FERRY_RANK on $FERRY_FIRST_NODE"]


def configure(ferry, text):
    path = ferry.directory / "ferry.conf"
    path.write_bytes(text if isinstance(text, bytes) else text.encode())
    ferry.environment["FERRY_CONFIG"] = str(path)


def test_a_later_file_overrides_an_earlier_one_and_the_line_overrides_all(ferry):
    own = ferry.directory / "user/.config/ferry"
    own.mkdir(parents=True)
    (own / "ferry.conf").write_text("local = 4\nspares = 2\nnp = 2\nprepend-rank\n")
    ferry.environment.update(HOME=str(ferry.directory / "user"), XDG_CONFIG_HOME="")
    assert ferry.run(*RANKS).ok().lines() == ["[0] 0 on 0", "[1] 1 on 1"]
    configure(ferry, "spares = 3\nprepend-rank = no\n")
    assert ferry.run(*RANKS).ok().lines() == ["0 on 0", "1 on 0"]
    assert ferry.run("--spares", 1, "-n", 3, *RANKS).ok().lines() == ["0 on 0", "1 on 1", "2 on 2"]


@pytest.mark.privileged
@pytest.mark.skipif(os.geteuid() != 0, reason="a private /etc needs root")
def test_the_sites_file_is_the_first(ferry):
    script = (f"mkdir -p up/ferry scratch; printf 'local = 2\\nnp = 3\\n' >up/ferry/ferry.conf; "
              f"mount -t overlay -o lowerdir=$PWD/up:/etc overlay /etc; "
              f"exec {FERRY} run sh -c 'echo $FERRY_FIRST_NODE'")
    configure(ferry, "np = 2\n")
    assert ferry.execute("unshare", "--mount", "sh", "-ec", script).ok().lines() == ["0", "1"]


@pytest.mark.parametrize("text", [
    b"job = a#1 b\nlocal = 2\n",
    b"\xef\xbb\xbfjob = a#1 b\r\n\r\nlocal = 2",
    b"job='a#1 b'\rlocal=\"2\"\r",
    b"# it's ours\n; too\n[run]  # all launches\n\tJOB = \"a#1 b\"  # it's the name\n"
    b"--local = 02 # two\nhand_back = Off\n"])
def test_a_file_reads_the_same_however_it_was_saved(ferry, text):
    configure(ferry, text)
    job = ferry.start(ENDS, "never").wait_running()
    status = job.status()
    (ferry.directory / "stop").touch()
    job.wait().ok()
    assert (status["job"], len(status["nodes"])) == ("a#1 b", 2)


@pytest.mark.parametrize("line, complaint", [
    ("hand-bak = true", "line 3: no command has the option --hand-bak"),
    ("spares: 1", "line 3: write NAME = VALUE"),
    ("spares = one", "line 3: write a number, not 'one'"),
    ("spares", "line 3: it needs '= M'"),
    ("hand-back = maybe", "line 3: write true or false"),
    ("rejoin = always", "line 3: --rejoin: always not in"),
    ("bind-to = moon", "line 3: --bind-to moon"),
    ('job = "ocean', "line 3: a quote is not closed"),
    ("job = “ocean”", "line 3: its quotes are curly"),
    ("method = quick", "line 3: --method is 'quick'"),
    ("[drane]\r\njson", "line 4: its section is [drane]"),
    ("[drain]\r\nspares = 1", "line 4: 'ferry drain' has no option --spares")])
def test_a_bad_line_is_named(ferry, line, complaint):
    configure(ferry, f"# ours\r\n\r\n{line}\r\n")
    run = ferry.run("--local", 1, "true")
    assert run.status == 2 and f"ferry.conf, {complaint}" in run.stderr


def test_a_file_that_is_missing_or_no_text_is_named(ferry):
    configure(ferry, "spares = 1\n".encode("utf-16"))
    assert "save it as plain text in UTF-8" in ferry.run("true").stderr
    (ferry.directory / "ferry.conf").unlink()
    run = ferry.run("true")
    assert run.status == 2 and "FERRY_CONFIG" in run.stderr


def test_defaults_that_do_not_fit_a_launch_do_not_fail_it(ferry):
    configure(ferry, "hand-back\nrejoin = auto\nreplace-after = 60\nauto-drain\nlauncher = slurm\nlink = tcp\n"
                     "spares = 1\nhostfile = missing\n")
    assert ferry.run("--local", 1, "--native", *RANKS).ok().lines() == ["0 on 0"]
    assert ferry.run("--local", 2, "--slots", 1, "-n", 2, *RANKS).ok().lines() == ["0 on 0", "1 on 1"]
    assert ferry.run("--local", 1, "--hand-back", "true").status == 2


@pytest.mark.parametrize("section", ["", "[drain]"])
def test_the_drains_that_ferry_starts_use_the_method_of_the_launch(ferry, section):
    configure(ferry, f"{section}\nmethod = waves\n")
    job = ferry.start("-n", 2, "--local", 2, "--spares", 1, "--health-period", 0.1, "--notice", 600,
                      "--health-command", "test ! -e notice-$FERRY_NODE", ENDS, "never").wait_running()
    configure(ferry, "")
    (ferry.directory / "notice-local0").touch()
    moves = job.wait_for(lambda: (found := job.ferry("history", "--json").ok().json()["moves"])[1:] and found,
                         "the moves")
    assert [move["method"] for move in moves] == ["waves"] * 2
    job.ferry("stop").ok()


def test_each_command_takes_its_own_defaults(ferry):
    configure(ferry, "timeout = 3600\njson\n[drain]\nmethod = stop-and-copy\nto = local2\n")
    job = ferry.start("--local", 3, "--spares", 2, ENDS, "never").wait_running()
    move, = ferry.command("drain", "local0").ok().json()["moves"]
    assert (move["method"], move["to"], job.rank(0)["node"]) == ("stop-and-copy", "local2", "local2")
    (ferry.directory / "stop").touch()
    job.wait().ok()
