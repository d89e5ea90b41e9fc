"""Host, app and rank files as editors save them, and files that are none of those."""

import os

import pytest

# The options that read a file, a file with which the job prints "hello" twice, and the program.
FILES = {
    "host": (["run", "--hostfile"], "localhost slots=2\n", ["echo", "hello"]),
    "app": (["run", "--local", 1, "--app"], "-n 1 echo hello\n-n 1 echo hello\n", []),
    "rank": (["run", "--local", 1, "--oversubscribe", "--rankfile"],
             "rank 0=local0 slot=0\nrank 1=local0 slot=0\n", ["echo", "hello"]),
    "multi-prog": (["srun", "--local", 1, "-n", 2, "--multi-prog"], "0-1 echo hello\n", []),
}


def run_with(ferry, kind, path):
    options, _, program = FILES[kind]
    return ferry.command(*options, path, *program)


@pytest.mark.parametrize("kind", FILES)
def test_a_file_with_a_byte_order_mark_is_read(ferry, kind):
    (ferry.directory / "file").write_text(FILES[kind][1], encoding="utf-8-sig", newline="\r\n")
    assert run_with(ferry, kind, "file").ok().lines() == ["hello", "hello"]


@pytest.mark.parametrize("kind", FILES)
def test_utf_16_and_an_endless_device_are_refused(ferry, kind):
    (ferry.directory / "file").write_text(FILES[kind][1], encoding="utf-16")
    for path in "file", "/dev/zero":
        run = run_with(ferry, kind, path)
        assert run.status == 2 and "save it as plain text in UTF-8" in run.stderr


def test_endless_text_is_refused(ferry):
    os.mkfifo(ferry.directory / "pipe")
    ferry.give(ferry.directory / "pipe")
    writer = ferry.spawn("sh", "-c", "exec yes localhost >pipe")
    run = run_with(ferry, "host", "pipe")
    assert run.status == 2 and "over 16 MiB" in run.stderr
    writer.wait()


def test_a_timeout_that_is_too_long_is_called_so(ferry):
    run = ferry.run("--local", 1, "--node-timeout", 2147483647, "true")
    assert run.status == 2 and "at most 1000000000 seconds, not 2147483647" in run.stderr
