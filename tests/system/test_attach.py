"""Jobs that have no launcher, and launchers that take over."""

import os
import re
import select
import signal
import subprocess
from pathlib import Path

import pytest

from harness import FERRY, is_alive, wait_until
from harness.chatter import CHATTER, expect_all_chatter, finish_chatter, wait_for_chatter


def state(ferry):
    return ferry.command("status", "--json").ok().json()["state"]


def detach(ferry, *arguments, **options):
    """Without `input`, the launcher has /dev/null. An empty file would be the job's whole input."""
    if "input" in options:
        launcher = ferry.run("--detach", *arguments, **options)
    else:
        launcher = ferry.start("--detach", *arguments, **options).wait()
    assert launcher.ok().stdout == ""


def test_a_detached_job_runs_to_its_end_and_keeps_much_output_and_its_exit_status(ferry):
    detach(ferry, "--local", 2, "-n", 2, "sh", "-c", "[ $FERRY_RANK = 0 ] || { seq 3000000; exit 7; }")
    wait_until(lambda: state(ferry) == "failed", "the job to end")
    run = ferry.command("attach")
    assert run.status == 7
    assert run.stdout == "".join(f"{number}\n" for number in range(1, 3000001))


@pytest.mark.parametrize("node", [0, 1], ids=["root", "leaf"])
def test_the_output_of_a_job_that_has_ended_outlasts_a_sigterm_to_its_agent(ferry, node):
    detach(ferry, "--local", 3, "--spares", 1, "-n", 2, "--node-timeout", 8, "sh", "-c", f"[ $FERRY_RANK != {node} ] || seq 100000")
    wait_until(lambda: state(ferry) == "finished", "the job to end")
    agent = ferry.command("status", "--json").ok().json()["nodes"][node]["pid"]
    os.kill(agent, signal.SIGTERM)
    wait_until(lambda: not is_alive(agent), "the agent to exit")
    assert ferry.command("attach").ok().stdout == "".join(f"{number}\n" for number in range(1, 100001))
    ferry.check_nothing_left()


@pytest.mark.parametrize("node", [0, 1], ids=["root", "leaf"])
def test_the_output_of_a_job_that_has_failed_outlasts_a_sigterm_to_its_agent(ferry, node):
    script = """echo "words of rank $FERRY_RANK"; [ $FERRY_RANK = 1 ] || { : >said; exec sleep 1000; }
                until [ -e said ]; do sleep 0.05; done; exit 7"""
    detach(ferry, "--local", 3, "--spares", 1, "-n", 2, "--node-timeout", 8, "sh", "-c", script)
    wait_until(lambda: state(ferry) in ("finished", "failed"), "the job to end")
    agent = ferry.command("status", "--json").ok().json()["nodes"][node]["pid"]
    os.kill(agent, signal.SIGTERM)
    wait_until(lambda: not is_alive(agent), "the agent to exit")
    attach = ferry.command("attach")
    assert (attach.status, sorted(attach.lines())) == (7, ["words of rank 0", "words of rank 1"])
    ferry.check_nothing_left()


def test_input_is_a_file_given_at_the_start_or_else_that_of_attach(ferry):
    detach(ferry, "--local", 1, "-n", 1, "--tag-output", "cat", input="early\n")
    assert ferry.command("attach", input="late\n").ok().stdout == "[1,0]<stdout>:early\n"
    detach(ferry, "--local", 1, "-n", 1, "cat")
    assert ferry.command("attach", input="late\n").ok().stdout == "late\n"


def test_kept_output_moves_with_its_rank(ferry):
    detach(ferry, "--local", 3, "--spares", 1, "-n", 2, CHATTER, 20_000)
    wait_until(lambda: state(ferry) == "running", "the job to run")
    for node in ("local0", "local1"):
        ferry.command("drain", node).ok()
    for node in ferry.command("status", "--json").json()["nodes"][:2]:
        ferry.execute("kill", "-KILL", node["pid"]).ok()
    (ferry.directory / "stop").touch()
    expect_all_chatter(ferry.command("attach").ok().stdout, 2, 20_000)


def test_the_next_launcher_does_not_repeat_what_the_last_has_acknowledged(ferry):
    script = "echo before; read line; echo $line; until [ -e stop ]; do sleep 0.05; done; echo after"
    job = ferry.start("--local", 2, "-n", 1, "sh", "-c", script, stdin=subprocess.PIPE)
    job.wait_for_output("before")
    os.write(job.process.stdin.fileno(), b"last\n")
    job.wait_for_output("last")  # so the receipt for the line before it has left
    job.process.kill()
    (ferry.directory / "stop").touch()
    assert ferry.command("attach").ok().stdout in ("after\n", "last\nafter\n")


def test_nothing_is_lost_when_launchers_die_in_full_flow(ferry):
    job = ferry.start("--local", 3, "-n", 3, CHATTER)
    output = ""
    for _ in range(3):
        wait_for_chatter(job, range(3))
        job.process.kill()
        text = job.wait().stdout
        output += text[:text.rfind("\n") + 1]
        job = ferry.spawn(FERRY, "attach")
    output += finish_chatter(ferry, job).stdout
    # What a launcher had written but not yet acknowledged comes again.
    expect_all_chatter("\n".join(dict.fromkeys(output.splitlines())), 3)


def test_a_launcher_that_dies_waiting_for_its_reader_repeats_nothing(ferry):
    os.mkfifo(fifo := ferry.directory / "fifo", 0o666)
    ferry.give(fifo)
    first = ferry.spawn("sh", "-c", 'exec "$@" >fifo', "sh", FERRY, "run", "--local", 1, "-n", 1,
                        "sh", "-c", "trap 'touch heard' USR1; (trap '' USR1; seq 900000) & "
                                    "until wait; do :; done")
    with fifo.open("rb", buffering=0) as reader:
        output = b""
        while len(output) < 100_000:
            output += reader.read(100_000 - len(output))
        wait_until(lambda: any(b"pipe_write" in path.read_bytes() for path in
                               Path(f"/proc/{first.process.pid}/task").glob("*/wchan"))
                   and is_full(fifo), "the launcher to wait")
        first.process.send_signal(signal.SIGUSR1)  # it travels behind the last receipt
        wait_until((ferry.directory / "heard").exists, "the signal")
        first.process.kill()
        first.wait()
        output += reader.readall()
    output += ferry.command("attach").ok().stdout.encode()
    assert output.split() == [b"%d" % number for number in range(1, 900001)]


def is_full(fifo):
    """A pipe holds 16 buffers, however few bytes each of them has."""
    with fifo.open("wb", buffering=0) as writer:
        return not select.select([], [writer], [], 0)[1]


def kill_launcher_after_one_line(ferry, stdin):
    """Rank 0 copies a line of its input, and the rest once the launcher is dead."""
    script = "read line; echo $line >copy; echo ready; until [ -e go ]; do sleep 0.05; done; cat >>copy"
    job = ferry.start("--local", 2, "-n", 1, "sh", "-c", script, stdin=stdin)
    job.wait_for_output("ready")
    job.process.kill()
    job.wait()
    (ferry.directory / "go").touch()


@pytest.mark.parametrize("given_again", [False, True])
def test_attach_reads_on_in_the_file_that_a_dead_launcher_was_reading(ferry, given_again):
    data = b"first\n" + os.urandom(5_000_000)
    (path := ferry.directory / "input").write_bytes(b"skipped" + data)
    with path.open("rb", buffering=0) as stdin:
        stdin.seek(len("skipped"))
        kill_launcher_after_one_line(ferry, stdin)
    with (path if given_again else Path(os.devnull)).open() as stdin:
        ferry.spawn(FERRY, "attach", stdin=stdin).wait().ok()
    assert (ferry.directory / "copy").read_bytes() == data


def test_a_pipe_goes_on_under_the_next_launcher_that_has_it_and_ends_under_no_other(ferry):
    read_end, write_end = os.pipe()
    os.write(write_end, b"first\n")
    kill_launcher_after_one_line(ferry, read_end)
    stranger = ferry.spawn(FERRY, "attach", stdin=subprocess.DEVNULL)
    stranger.wait_for(lambda: "came from a pipe" in stranger.stderr, "a warning")
    assert "the 6 bytes" in stranger.stderr
    os.write(write_end, b"second\n")
    os.close(write_end)
    ferry.spawn(FERRY, "attach", stdin=read_end).wait().ok()
    os.close(read_end)
    assert (ferry.directory / "copy").read_text() == "first\nsecond\n"


def test_rank_0_never_reads_beyond_a_hole_when_launchers_die_in_full_flow(ferry):
    source = subprocess.Popen(["seq", "1", "inf"], stdout=subprocess.PIPE)
    script = "$1 != NR { exit 9 } NR % 100000 == 0 { print NR; fflush() }"
    launcher = ferry.start("--local", 2, "-n", 1, "awk", script, stdin=source.stdout)
    launcher.wait_for_output("100000")
    for _ in range(8):
        launcher.process.kill()
        launcher.wait()
        launcher = ferry.spawn(FERRY, "attach", stdin=source.stdout)
        launcher.wait_for(lambda: "may have lost input" in launcher.stderr
                          or launcher.stdout.count("\n") > 10, "more input, or a warning")
    ferry.command("stop").ok()
    assert launcher.wait().status != 9
    source.kill()
    source.communicate()


def test_the_user_can_give_the_rest_of_a_file_that_has_changed(ferry):
    data = b"first\n" + os.urandom(5_000_000)
    (path := ferry.directory / "input").write_bytes(data)
    with path.open() as stdin:
        kill_launcher_after_one_line(ferry, stdin)
    path.write_bytes(bytes(len(data)))
    helpless = ferry.spawn(FERRY, "attach", stdin=subprocess.DEVNULL)
    helpless.wait_for(lambda: "--rest-of-input" in helpless.stderr, "a warning")
    got = int(re.search(r"the (\d+) bytes", helpless.stderr)[1])
    ferry.command("attach", "--rest-of-input", input=data[got:]).ok()
    assert (ferry.directory / "copy").read_bytes() == data


def test_a_job_outlasts_the_reader_of_attach(ferry):
    detach(ferry, "--local", 2, "-n", 2, "--stdin", "none", CHATTER)
    left = ferry.execute("bash", "-c", f"set -o pipefail; {FERRY} attach | head -1")
    assert left.status == 125 and "the job goes on" in left.stderr
    (ferry.directory / "stop").touch()
    ferry.command("attach").ok()


def test_attach_replaces_a_living_launcher_and_passes_signals_on(ferry):
    first = ferry.start("--local", 2, "-n", 2, CHATTER).wait_running()
    first.process.send_signal(signal.SIGUSR1)
    first.wait_for_output(" signal 1", 2)
    second = ferry.spawn(FERRY, "attach")
    replaced = first.wait()
    assert replaced.status == 125 and "another launcher has taken the job over" in replaced.stderr
    wait_for_chatter(second, range(2))
    second.process.send_signal(signal.SIGUSR1)
    second.wait_for_output(" signal 2", 2)
    second.process.send_signal(signal.SIGINT)
    assert second.wait().status == 128 + signal.SIGINT


def test_a_launcher_that_cannot_write_leaves_the_output_to_the_next(ferry):
    run = ferry.execute("sh", "-c", f"{FERRY} run --local 1 -n 1 echo precious >/dev/full")
    assert run.status == 125 and "No space left" in run.stderr
    assert ferry.command("attach").ok().stdout == "precious\n"


def test_a_job_that_nobody_attaches_to_goes_after_the_time_set(ferry):
    detach(ferry, "--local", 3, "-n", 3, "--keep-output", 1, "echo", "unheard")
    ferry.wait_all_gone()
    assert not list(ferry.home.rglob("*.json"))
    assert ferry.command("attach").status == 125


def test_input_is_whole_after_attach_has_lost_its_reader(ferry):
    (ferry.directory / "input").write_bytes(data := os.urandom(3_000_000))
    detach(ferry, "--local", 2, "-n", 2, CHATTER)
    left = ferry.execute("bash", "-c", f"set -o pipefail; {FERRY} attach <input | head -1")
    assert left.status == 125 and "the job goes on" in left.stderr
    (ferry.directory / "stop").touch()
    ferry.execute("bash", "-c", f"{FERRY} attach <input").ok()
    assert (ferry.directory / "input.copy").read_bytes() == data


def test_a_stop_lets_a_launcher_on_its_host_return(ferry):
    job = ferry.start("--local", 2, "-n", 2, CHATTER).wait_running()
    ranks = [rank["pid"] for rank in job.status()["ranks"]]
    job.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: not job.status()["attached"], "the job to miss its launcher")
    stop = ferry.start(subcommand="stop")
    wait_until(lambda: not any(map(is_alive, ranks)), "the ranks to end")
    job.process.send_signal(signal.SIGCONT)
    assert job.wait().status == 128 + signal.SIGTERM
    assert stop.wait().ok().stdout == ""
