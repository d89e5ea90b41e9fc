"""The standard streams and signals, between the launcher and ranks that move."""

import hashlib
import os
import signal
import subprocess

import pytest

from harness import FERRY, wait_until
from harness.chatter import CHATTER, expect_all_chatter, finish_chatter, wait_for_chatter


def test_lines_of_any_length_stay_whole_through_relays(ferry):
    script = """import os
rank = os.environ["FERRY_RANK"]
for length in (1, 70_000, 0, 600_000, 5):
    os.write(1, f"{rank} ".encode())
    print(rank * length, flush=True)"""
    run = ferry.run("--local", 20, "-n", 20, "python3", "-c", script).ok()
    for rank in map(str, range(20)):
        lines = [line for line in run.stdout.splitlines() if line.startswith(rank + " ")]
        assert lines == [f"{rank} {rank * length}" for length in (1, 70_000, 0, 600_000, 5)]


def test_tags_and_an_unfinished_last_line(ferry):
    run = ferry.run("--local", 2, "-n", 2, "--tag-output", "sh", "-c",
                    "echo out; echo err >&2; printf last").ok()
    assert run.lines() == [f"[1,{rank}]<stdout>:{text}" for rank in (0, 1) for text in ("last", "out")]
    assert sorted(run.stderr.splitlines()) == ["[1,0]<stderr>:err", "[1,1]<stderr>:err"]


def test_binary_data_goes_in_and_comes_out_unchanged(ferry):
    data = os.urandom(40_000_000)
    run = ferry.execute("sh", "-c", f"{FERRY} run --local 2 -n 2 cat | sha256sum", input=data).ok()
    assert run.stdout.split()[0] == hashlib.sha256(data).hexdigest()


def test_a_prompt_shows_before_it_is_answered(ferry):
    job = ferry.start("--local", 1, "-n", 1, "sh", "-c", 'printf "name? "; read name; echo hi $name',
                      stdin=subprocess.PIPE)
    job.wait_for_output("name? ")
    job.process.communicate(b"Ada\n")
    assert job.wait().ok().stdout == "name? hi Ada\n"


def test_a_blocked_reader_holds_up_neither_signals_nor_heartbeats(ferry):
    script = """trap 'touch got.$FERRY_RANK' USR1; (trap '' USR1; seq 900000; touch done.$FERRY_RANK) &
                touch ready.$FERRY_RANK; until wait; do :; done"""
    os.mkfifo(fifo := ferry.directory / "fifo", 0o666)
    ferry.give(fifo)
    job = ferry.spawn("sh", "-c", 'exec "$@" >fifo', "sh", FERRY, "run", "--local", 2, "-n", 2,
                      "--node-timeout", 2, "sh", "-c", script)
    with fifo.open() as reader:
        job.wait_for(lambda: len(list(ferry.directory.glob("ready.*"))) == 2, "the ranks")
        with pytest.raises(subprocess.TimeoutExpired):
            job.process.wait(4)
        job.process.send_signal(signal.SIGUSR1)
        job.wait_for(lambda: len(list(ferry.directory.glob("got.*"))) == 2, "the signal")
        assert not list(ferry.directory.glob("done.*"))
        numbers = sorted(map(int, reader))
    assert numbers == sorted(2 * list(range(1, 900001)))
    job.wait().ok()


@pytest.mark.parametrize("rules", ["", "--emulate hydra"])
@pytest.mark.parametrize("errors", ["", "2>&1"])
def test_a_reader_that_has_had_enough_ends_the_job(ferry, rules, errors):
    run = ferry.execute("bash", "-c", f"set -o pipefail; {FERRY} run {rules} --local 2 -n 2 yes {errors} | head -1")
    assert (run.status, run.stdout) == (128 + signal.SIGPIPE, "y\n")


def test_streams_follow_ranks_while_the_root_is_drained_and_killed_again_and_again(ferry):
    data = os.urandom(1_500_000)
    (source := ferry.directory / "input").write_bytes(data)
    with source.open() as stdin:
        job = ferry.start("--local", 6, "--spares", 4, "-n", 4, CHATTER, 300, stdin=stdin)
    job.wait_running()
    for node in range(5):
        wait_for_chatter(job, range(4))
        job.drain(f"local{node}", "--to", f"local{node + 1}")
        job.kill_node(f"local{node}")
    run = finish_chatter(ferry, job)
    expect_all_chatter(run.stdout, 4, 300)
    expect_all_chatter(run.stderr, 4, 300)
    assert (ferry.directory / "input.copy").read_bytes() == data


def test_input_that_has_ended_but_is_unread_follows_rank_0(ferry):
    data = os.urandom(60_000)
    job = ferry.start("--local", 2, "-n", 1, CHATTER, stdin=subprocess.PIPE)
    job.process.stdin.write(data)
    job.process.stdin.close()
    job.wait_running()
    for node in (1, 0, 1):
        job.move([0], f"local{node}")
    finish_chatter(ferry, job)
    assert (ferry.directory / "input.copy").read_bytes() == data


def test_each_signal_reaches_a_moving_rank_once(ferry):
    job = ferry.start("--local", 3, "-n", 3, CHATTER).wait_running()
    mover = ferry.spawn("sh", "-ec", f"""for round in 1 2 3 4 5 6; do
        {FERRY} move 0 1 --to local2; {FERRY} move 0 1 --to local0; done""")
    sent = 0
    while mover.is_running():
        job.process.send_signal(signal.SIGUSR1)
        sent += 1
        wait_until(lambda: job.stdout.count(f" signal {sent}\n") == 3, f"signal {sent}")
    mover.wait().ok()
    assert finish_chatter(ferry, job).stdout.count(" signal ") == 3 * sent > 0
