"""Jobs that have no launcher, and launchers that take over."""

import os
import signal
import subprocess

from harness import FERRY, wait_until
from harness.chatter import CHATTER, expect_all_chatter, finish_chatter, wait_for_chatter


def state(ferry):
    return ferry.command("status", "--json").ok().json()["state"]


def detach(ferry, *arguments, **options):
    assert ferry.run("--detach", *arguments, **options).ok().stdout == ""


def test_a_detached_job_runs_to_its_end_and_keeps_much_output_and_its_exit_status(ferry):
    detach(ferry, "--local", 2, "-n", 2, "sh", "-c", "[ $FERRY_RANK = 0 ] || { seq 3000000; exit 7; }")
    wait_until(lambda: state(ferry) == "failed", "the job to end")
    run = ferry.command("attach")
    assert run.status == 7
    assert run.stdout == "".join(f"{number}\n" for number in range(1, 3000001))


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
    (ferry.folder / "stop").touch()
    expect_all_chatter(ferry.command("attach").ok().stdout, 2, 20_000)


def test_the_next_launcher_does_not_repeat_what_the_last_has_acknowledged(ferry):
    script = "echo before; read line; echo $line; until [ -e stop ]; do sleep 0.05; done; echo after"
    job = ferry.start("--local", 2, "-n", 1, "sh", "-c", script, stdin=subprocess.PIPE)
    job.wait_for_output("before")
    os.write(job.process.stdin.fileno(), b"last\n")
    job.wait_for_output("last")  # so the receipt for the line before it has left
    job.process.kill()
    (ferry.folder / "stop").touch()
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
