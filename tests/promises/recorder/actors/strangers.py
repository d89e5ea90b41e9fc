"""Another user of a node, and somebody who looks for secrets. Each writes down what it has got."""

import contextlib
import hmac
import json
import re
import signal
import socket
import stat
import subprocess
import time

from ..lab import FERRY, PORT, ROOT, proc
from .common import node_state

STRANGER = 54321
PUBLISHED = r"/tmp/scratch\.[0-9]+\.[0-3]"  # the load makes these with mode 644, so all can read them under mpirun too


def _as_stranger(host, script):
    """A script that never starts gets nothing either, so each shows first that it runs."""
    process = host.spawn(
        "timeout",
        40,
        "bash",
        "-c",
        f"export HOME=/run/stranger FERRY_HOME=/run/stranger TMPDIR=/run/stranger; echo $UID; {script}",
        uid=STRANGER,
        directory="/",
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
        errors="replace",
    )
    user, _, output = process.communicate()[0].partition("\n")
    if user != str(STRANGER):
        raise RuntimeError(f"the stranger's script did not start, and gave {process.returncode}")
    return process.returncode, output


def _contact(job):
    return next(job.hosts["head"].path(job.lab.environment["FERRY_HOME"]).glob("jobs/*.json"))


def _ticket(key):
    return hmac.digest(key, b"\6\0\0\0ticket", "sha256").hex()


def _give_wrong_keys(job, host):
    """The stranger knows all about the job but its key."""
    contact, home = _contact(job), host.path("/run/stranger")
    (home / "jobs").mkdir(parents=True, exist_ok=True)
    ticket = _ticket(b"\x5a" * 32)
    (home / "jobs" / contact.name).write_text(json.dumps({**json.loads(contact.read_text()), "ticket": ticket}))
    (home / "keys").mkdir(exist_ok=True)
    (home / "keys" / contact.stem).write_text("5a" * 32)
    (home / "key").write_text("5a" * 32)
    subprocess.run(f"chown -R {STRANGER} {home}; chmod -R go= {home}", shell=True, check=True)


def stranger(job, rng):
    """Gives orders with a wrong key, sends rubbish, and tries to read the job or to drain its node."""
    with job.claim(rng, 1, job.occupied()) as names:
        if not names:
            return
        host, other = job.hosts[names[0]], rng.choice(job.nodes)
        _give_wrong_keys(job, host)
        order = rng.choice(
            [
                "status",
                "history",
                "stop",
                f"drain {host.name}",
                f"move 0 --to {other}",
                "attach",
                f"run --launcher none --key /run/stranger/key --host {other} true",
            ]
        )
        status, output = _as_stranger(host, f"{FERRY} {order} 2>&1")
        job.note("intrusion", without="key", what=order, got=output[:200] if status == 0 else None, said=output[:400])
        _as_stranger(host, f"for n in 1 5 64 4000 100000; do head -c $n /dev/urandom >/dev/tcp/{other}/{PORT}; done")

        _as_stranger(host, f"{FERRY} drain --here --no-wait")
        state = node_state(job, host.name)
        job.note(
            "intrusion", without="rights", what="drain --here", got=state if state in ("draining", "drained") else None
        )
        pids = [
            found[1]
            for pid in host.having("agent", "rank")
            if (found := re.search(r"NSpid:\t\d+\t(\d+)", proc(pid, "status")))
        ]
        looks = {
            "processes": f"for p in {' '.join(pids)}; do kill -0 $p && echo $p; "
            f"head -c1 /proc/$p/environ; ls /proc/$p/root/ /proc/$p/fd/; done",
            "files": f"find /tmp /dev/shm /var/local {ROOT}/logs {ROOT}/home -type f ! -empty -readable "
            f"! -regex '{PUBLISHED}'",
        }
        for what, script in looks.items():
            job.note("intrusion", without="rights", what=what, got=_as_stranger(host, script)[1][:200] or None)


def _memory(pid):
    """What a process may write to, but for mappings that are mostly reserve."""
    with contextlib.suppress(OSError), open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for start, end in re.findall(r"^(\w+)-(\w+) rw", proc(pid, "maps"), re.M):
            with contextlib.suppress(OSError):
                memory.seek(int(start, 16))
                yield memory.read(min(int(end, 16) - int(start, 16), 1 << 24))


def _forms_of_keys(job):
    """The root key and the job's, as text and as bytes."""
    root_key, number = bytes.fromhex((ROOT / "key").read_text()), int(_contact(job).stem, 16)
    keys = [root_key, hmac.digest(root_key, b"\3\0\0\0job" + number.to_bytes(8, "little"), "sha256")]
    if _ticket(keys[1]) != json.loads(_contact(job).read_text())["ticket"]:
        raise ValueError("the key that the spy looks for is not the job's")
    return [form for key in keys for form in (key.hex().encode(), key)]


def spy(job, rng):
    """As root: looks for the keys in command lines, environments, logs and one rank's memory."""
    forms = _forms_of_keys(job)
    host = job.hosts[rng.choice(job.occupied())]
    places = {f"{name} of {pid}": [] for pid in host.processes() for name in ("cmdline", "environ")}
    for place, texts in places.items():
        with contextlib.suppress(OSError), open("/proc/{2}/{0}".format(*place.split()), "rb") as file:
            texts.append(file.read())
    for pid in host.having("rank"):
        if proc(pid, "comm") == "load\n":
            places[f"memory of {pid}"] = _memory(pid)
    for place, texts in places.items():
        job.note("search", place=place, found=any(form in text for text in texts for form in forms))
    for log in (ROOT / "logs").glob("*.log"):
        job.note(
            "log",
            name=log.name,
            mode=stat.S_IMODE(log.stat().st_mode),
            found=any(form in log.read_bytes() for form in forms),
        )
    job.calm.wait(3)


def crasher(job, rng):
    """A command dies of a signal that dumps core, with no limit on that."""
    directory = ROOT / "work/cores"
    directory.mkdir(exist_ok=True)
    directory.chmod(0o777)
    words = ["env", f"--chdir={directory}", "prlimit", "--core=unlimited", FERRY, "status", "--watch"]
    process = job.hosts["head"].spawn(*words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    process.stdout.read(1)
    process.send_signal(signal.SIGABRT)
    process.communicate()
    cores = [path.read_bytes() for path in directory.iterdir()]
    job.note("search", place="core file", found=any(form in core for core in cores for form in _forms_of_keys(job)))
    job.calm.wait(10)


def _listen(job, words, goes_on):
    """Reads the packets on the lab's switch."""
    event = job.note("search", place="packets", found=False, bytes=0)
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)) as tap:
        tap.settimeout(1)
        while goes_on():
            with contextlib.suppress(TimeoutError):
                packet = tap.recv(1 << 17)
                found = event["found"] or any(word in packet for word in words)
                event.update(found=found, bytes=event["bytes"] + len(packet))


def eavesdropper(job, rng):
    """Listens for a word that is only in the ranks' memory."""
    end = time.time() + 5
    _listen(job, [f"secret {job.plan['seed']}.".encode()], lambda: time.time() < end)


def listen_for_key(job):
    """From before the launch until the job's end."""
    key = (ROOT / "key").read_text()
    _listen(job, [key.encode(), bytes.fromhex(key)], lambda: not job.ended.is_set())
