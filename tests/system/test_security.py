"""Nobody without the job's key can start, move, read or talk to a rank, or disturb the job."""

import contextlib
import hmac
import json
import os
import re
import resource
import secrets
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from harness import FERRY, SOURCE, Trial, program
from harness.wiretap import Wiretap

ENDS = program("launch/ends")
REFUSAL_BYTES = 45


def contact_of(ferry, name="traffic"):
    contacts = (json.loads(path.read_text()) for path in ferry.home.glob("jobs/*.json"))
    contact = next(contact for contact in contacts if contact["job"] == name)
    return {**contact, "key": (ferry.home / "keys" / contact["id"]).read_text()}


def epochs(job):
    return [rank["epoch"] for rank in job.status()["ranks"]]


def listening_sockets(pids):
    """Of every family, as (protocol, address)."""
    lines = subprocess.check_output(["ss", "-Hlnp"], text=True).splitlines()
    return sorted((line.split()[0], line.split()[4]) for line in lines
                  if {*map(int, re.findall(r"pid=(\d+)", line))} & {*pids})


def start_on(ferry, nodes, *arguments):
    return lambda *layout, **options: ferry.start(*nodes.options(), *arguments, *layout, **options)


def test_commands_need_the_key_of_the_very_job(ferry, standing):
    nodes = standing(3)
    others = standing(1, key=nodes.key)
    trial = Trial(ferry, "-n 2 --spares 1", start=start_on(ferry, nodes))
    contact = contact_of(ferry)
    neighbour = ferry.start(*others.options(), "--job", "neighbour", ENDS, "never")
    neighbour.wait_for_output("ready")
    theirs = contact_of(ferry, "neighbour")

    home = ferry.make_directory(ferry.root / "stranger")
    forged = ferry.make_directory(home / "jobs") / "forged.json"
    keys = ferry.make_directory(home / "keys")

    def attempt(claims, *words):
        claimed = {**contact, **claims}
        key, key_file = claimed.pop("key"), keys / claimed["id"]
        key_file.write_text(key)
        ferry.give(key_file).chmod(0o600)
        claimed["ticket"] = hmac.new(bytes.fromhex(key), b"\6\0\0\0ticket", "sha256").hexdigest()
        forged.write_text(json.dumps(claimed))
        return ferry.command(*words, env={"FERRY_HOME": str(ferry.give(forged).parent.parent)})

    attempt({}, "status").ok()
    for claims in ({"key": secrets.token_hex(32)}, {"key": "0" * 64}, {"key": theirs["key"]},
                   {"key": theirs["key"], "id": theirs["id"]}):
        for words in (["status"], ["attach"], ["drain", "n0"], ["move", 0, "--to", "n2"]):
            refused = attempt(claims, *words)
            assert refused.status != 0 and refused.stdout == "", (claims, words)
    assert trial.job.ferry("status", "--json", "--job", "traffic").json()["ranks"][0]["epoch"] == 0
    trial.finish()
    neighbour.wait().ok()


def test_a_contact_file_gets_the_key_only_for_one_who_can_write_beside_the_agents_own(ferry):
    job = ferry.start("--job", "traffic", "--local", 2, "--spares", 1, ENDS, "never").wait_running()
    (contact,) = ferry.home.glob("jobs/*")
    assert contact_of(ferry)["key"] not in contact.read_text()
    home = ferry.make_directory(ferry.root / "eavesdropper")
    copy = ferry.make_directory(home / "jobs") / contact.name
    copy.write_text(contact.read_text())
    ferry.give(copy)
    for words in (["status"], ["attach"], ["stop"], ["drain", "local0"]):
        refused = ferry.command(*words, env={"FERRY_HOME": str(home)})
        assert refused.status != 0 and "does not see this host's" in refused.stderr, words
    assert epochs(job) == [0]
    (ferry.directory / "stop").touch()
    job.wait().ok()
    assert not list(ferry.home.glob("keys/*"))


def replay(tap, call):
    """Returns the answer, once the agent has hung up."""
    answer = b""
    with socket.create_connection(tap.target, timeout=60) as link:
        with contextlib.suppress(ConnectionError):
            link.sendall(call)
        with contextlib.suppress(ConnectionError):
            while more := link.recv(1 << 16):
                answer += more
    return answer


def test_a_wiretap_learns_no_secret_and_its_replays_do_nothing(ferry, standing):
    nodes = standing(3, named=True)
    taps = [ferry.own(Wiretap(port)) for port in nodes.ports]
    nodes.ports = [tap.port for tap in taps]
    secret = secrets.token_hex(16)
    trial = Trial(ferry, "-n 2 --spares 1", start=start_on(ferry, nodes, "-x", f"SECRET={secret}"))
    key = contact_of(ferry)["key"]

    def replay_everything():
        answers = [(call, replay(tap, call)) for tap in taps for call in tap.calls()]
        return {len(answer) for call, answer in answers if call.startswith(b"F")}

    assert replay_everything() == {REFUSAL_BYTES}
    trial.job.move([0], "n2")
    trial.job.move([0], "n0")
    assert replay_everything() == {REFUSAL_BYTES}
    assert epochs(trial.job) == [2, 0]
    trial.finish()

    (ferry.directory / "record").rename(ferry.directory / "old record")
    nodes.check_idle()
    assert replay_everything() == {0}
    nodes.check_idle()
    assert not (ferry.directory / "record").exists()
    heard = b"".join(call for tap in taps for call in tap.calls())
    assert not any(text in heard for text in (secret.encode(), key.encode(), bytes.fromhex(key)))


@pytest.mark.parametrize("manner", ["idle", "half_open", "garbage"])
def test_a_job_runs_and_is_drained_while_every_port_is_besieged(ferry, manner):
    trial = Trial(ferry, "-n 4 --local 4 --spares 2", settings=["--late-pairs", 2])
    ports = [node["port"] for node in contact_of(ferry)["nodes"]]
    sockets = listening_sockets(ferry.processes())
    drain_sockets = [name for _, name in sockets if name.startswith("@ferry-agent-")]
    assert len(drain_sockets) == len(ports)
    assert sockets == sorted([*(("tcp", f"127.0.0.1:{port}") for port in ports),
                              *(("u_dgr", name) for name in drain_sockets)])
    flood = ferry.spawn(sys.executable, "-I", SOURCE / "tests/system/harness/flood.py", manner,
                        *ports, *drain_sockets)
    flood.wait_for_output("besieged")
    for name in ("local0", "local1"):
        assert [move["outcome"] for move in trial.job.drain(name)["moves"]] == ["committed"] * 2
        trial.wait_for_progress()
    assert flood.is_running()
    flood.process.kill()
    trial.finish()


def memory_of(pid):
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for start, end in re.findall(r"^(\w+)-(\w+) rw", Path(f"/proc/{pid}/maps").read_text(), re.M):
            with contextlib.suppress(OSError):
                yield os.pread(memory.fileno(), int(end, 16) - int(start, 16), int(start, 16))


def test_keys_are_in_no_command_line_environment_log_or_rank(ferry, standing):
    ferry.environment["FERRY_LOG"] = "debug"
    nodes = standing(3)
    trial = Trial(ferry, "-n 2 --spares 1", start=start_on(ferry, nodes))
    trial.job.move([0], "n2")
    keys = [contact_of(ferry)["key"], nodes.key.read_text()]
    spellings = [form for key in keys for form in (key.encode(), bytes.fromhex(key))]

    def has_key(texts):
        return any(spelling in text for text in texts for spelling in spellings)

    holders = {trial.job.pid, *(agent.pid for agent in nodes.agents)}
    assert all(has_key(memory_of(pid)) for pid in holders), "the search is blind"
    assert not has_key([ferry.command_lines_and_environments()])
    for rank in trial.job.status()["ranks"]:
        keeper = Path(f"/proc/{rank['pid']}/stat").read_text().rpartition(") ")[2].split()[1]
        assert not has_key([*memory_of(rank["pid"]), *memory_of(keeper)])
    trial.finish()
    assert not has_key(path.read_bytes() for path in (ferry.root / "logs").iterdir())
    logs = [path.read_bytes() for path in (ferry.home / "logs").iterdir()]
    assert len(logs) == 4 and all(logs) and not has_key(logs)


def test_a_key_that_the_launcher_makes_is_in_no_command_line_or_environment(ferry):
    job = ferry.start("--local", 2, ENDS, "never").wait_running()
    own = "".join(ferry.environment.values()).encode()
    text = ferry.command_lines_and_environments()
    assert [digits for digits in re.findall(rb"[0-9a-f]{64}", text) if digits not in own] == []
    (ferry.directory / "stop").touch()
    job.wait().ok()


def dumps_core(running):
    os.kill(running.pid, signal.SIGABRT)
    ending = os.waitid(os.P_PID, running.pid, os.WEXITED | os.WNOWAIT)
    running.wait()
    return ending.si_code == os.CLD_DUMPED


def test_holders_of_the_root_key_dump_no_core_and_ranks_still_may(ferry, standing):
    if 0 <= resource.getrlimit(resource.RLIMIT_CORE)[1] < 1 << 30:
        pytest.skip("the hard limit on core dumps is under 1 GiB")
    with_cores = ["prlimit", "--core=1073741824:"]
    control = ferry.spawn(*with_cores, "sh", "-c", "echo ready; exec sleep 600")
    control.wait_for_output("ready")
    if not dumps_core(control):
        pytest.skip("this kernel dumps no cores")
    limit = ferry.execute(*with_cores, FERRY, "run", "--local", 1, "grep", "core", "/proc/self/limits")
    assert limit.ok().stdout.split()[4] == "1073741824"

    nodes = standing(0)
    agent = ferry.spawn(*with_cores, FERRY, "agent", "--listen", "127.0.0.1:0", "--key", nodes.key)
    agent.wait_for(lambda: agent.stderr.endswith("\n"), "the agent to listen")
    nodes.ports = [int(agent.stderr.rpartition(":")[2])]
    launcher = ferry.spawn(*with_cores, FERRY, "run", *nodes.options(), ENDS, "never")
    launcher.wait_for_output("ready")
    assert [dumps_core(launcher), dumps_core(agent)] == [False, False]
