#!/usr/bin/python3
"""One machine's part in a run on a cluster. Run it as root; docs/reference/scale.md has the sequences.

It needs no remote shell and no shared disk. The machines' clocks should agree to a tenth of a
second. The head is the machine of the last rank: it launches the job, and is never drained.
"""

import argparse
import contextlib
import json
import os
import pwd
import resource
import shutil
import signal
import socket
import socketserver
import subprocess
import sys
import tarfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

PROGRAMS = Path(__file__).resolve().parent
RECORDS = Path("/srv/ferry-scale")
USER = "nobody"
FIRST_PORT = 7600
SINK_PORT = 7599
RAW_STREAMS = 4
BLOCK_BYTES = 1 << 20
NOT_COLLECTED = {"key", "keys", "jobs", "releases"}
Options = argparse.Namespace


def become_user() -> None:
    user = pwd.getpwnam(USER)
    if not RECORDS.exists():
        RECORDS.mkdir(0o700, parents=True)
        shutil.copy(PROGRAMS.parent / "key", RECORDS)
        for path in RECORDS, RECORDS / "key":
            os.chown(path, user.pw_uid, user.pw_gid)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    os.setgroups([])
    os.setgid(user.pw_gid)
    os.setuid(user.pw_uid)
    os.chdir(RECORDS)
    os.environ.clear()
    os.environ.update(PATH="/usr/bin:/bin", HOME=str(RECORDS), FERRY_HOME=str(RECORDS))


def start(name: str, *command: object) -> None:
    with Path(f"{name}.out").open("w") as output, Path(f"{name}.err").open("w") as errors:
        process = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=output,
                                   stderr=errors, start_new_session=True)
    Path(f"{name}.pid").write_text(str(process.pid))


def pid_of(name: str) -> int:
    return int(Path(f"{name}.pid").read_text())


def is_running(name: str) -> bool:
    try:
        return Path(f"/proc/{pid_of(name)}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False


def wait_for(what: str, condition: Callable[[], object], options: Options, needs: str = "") -> None:
    limit = time.monotonic() + options.patience
    while not condition():
        if time.monotonic() > limit or (needs and not is_running(needs)):
            last_words = Path(f"{needs}.err").read_text()[-600:] if needs else ""
            sys.exit(f"waited in vain for {what}\n{last_words}")
        time.sleep(0.2)


def record(kind: str, **fields: object) -> None:
    with Path("records.jsonl").open("a") as file:
        print(json.dumps({"kind": kind, **fields}), file=file)
    print(kind, {name: value for name, value in fields.items() if not isinstance(value, list)})


def ferry(*arguments: object) -> Any:
    done = subprocess.run([PROGRAMS / "ferry", *map(str, arguments), "--json"], check=False,
                          stdout=subprocess.PIPE)
    return json.loads(done.stdout) if done.stdout else sys.exit(f"ferry {arguments[0]} failed")


def listens(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def step_ends() -> list[float]:
    lines = Path("steps").read_text().split("\n")[1:-1] if Path("steps").exists() else []
    return [float(line.split()[1]) for line in lines]


def agents(options: Options) -> None:
    """starts this machine's agents"""
    for index in range(options.count):
        start(f"agent{index}", PROGRAMS / "ferry", "agent", "--log-dir", f"logs/{index}",
              "--listen", f"0.0.0.0:{FIRST_PORT + index}")
    start("load", __file__, "sample")
    if options.sink:
        start("sink", __file__, "sink")
    wait_for("the agents", lambda: all(listens(FIRST_PORT + i) for i in range(options.count)),
             options, needs="agent0")
    cpu = Path("/proc/cpuinfo").read_text().partition("model name")[2].split("\n")[0]
    record("machine", kernel=os.uname().release, cpu=cpu.strip("\t :"))


def sample(_: Options) -> None:
    """prints the load of the machine and its first agent each second; `agents` starts it"""
    print("time user system idle steal agent_ticks agent_pages connections resent iowait softirq")
    agent = Path(f"/proc/{pid_of('agent0')}/stat")
    with contextlib.suppress(OSError):  # the agent has left
        while True:
            cpu = Path("/proc/stat").read_text().split()
            own = agent.read_text().rpartition(") ")[2].split()
            tcp = dict(zip(*(line.split() for line in Path("/proc/net/snmp").read_text().split("\n")
                             if line.startswith("Tcp:")), strict=True))
            print(int(time.time()), cpu[1], cpu[3], cpu[4], cpu[8], int(own[11]) + int(own[12]),
                  own[21], tcp["ActiveOpens"], tcp["RetransSegs"], cpu[5], cpu[7], flush=True)
            time.sleep(1 - time.time() % 1)


def sink(_: Options) -> None:
    """drops the bytes of raw copies; `agents --sink` starts it"""
    class Drop(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            block = bytearray(BLOCK_BYTES)
            while self.request.recv_into(block):
                pass

    socketserver.ThreadingTCPServer(("", SINK_PORT), Drop).serve_forever()


def launch(options: Options) -> None:
    """on the head: starts the job, and waits for its first step"""
    names = [f"{options.prefix}{machine}:{FIRST_PORT + index}"
             for machine in range(options.first, options.first + options.machines)
             if machine not in options.without
             for index in range(options.agents)]
    spares = options.spares * options.agents
    fewest, extra = divmod(options.ranks, len(names) - spares)
    slots = [fewest] * (len(names) - spares - extra) + [fewest + bool(extra)] * (extra + spares)
    Path("hosts").write_text("".join(map("{}:{}\n".format, names, slots)))
    program = ["--neighbours", "26", "--fewest", "6", "--late-pairs", "4", "--progress", "1G",
               *options.traffic]
    Path("steps").unlink(missing_ok=True)  # an earlier job's
    began = time.time()
    start("job", "sh", "-c", '"$@"; echo $? > exit-status', "sh",
          PROGRAMS / "ferry", "run", "--launcher", "none", "--hostfile", "hosts", "--common-cpu",
          "--spares", spares, "-n", options.ranks, "--bind-to", "none", "--notice", options.notice,
          "--same-everywhere", RECORDS, "--accept", "local-files", "--event-log", "events.jsonl",
          PROGRAMS / "traffic", *program, "--until", "/nonexistent", "--step-times", "steps",
          "--timed-rank", options.ranks - 1)
    wait_for("the first step", step_ends, options, needs="job")
    record("launch", began=began, seconds=round(step_ends()[0] - began, 2), ranks=options.ranks,
           nodes=len(names), program=program)


def watch(options: Options) -> None:
    """on the head: leaves the job alone, requires steps, and times `ferry status`"""
    began, steps = time.time(), len(step_ends())
    time.sleep(options.seconds)
    wait_for("21 steps", lambda: len(step_ends()) > steps + 20, options, needs="job")
    ended = time.time()
    subprocess.run([PROGRAMS / "ferry", "status"], check=False, stdout=subprocess.DEVNULL)
    seconds = round(time.time() - ended, 2)
    status = ferry("status")
    record("rest", began=began, ended=ended, status_seconds=seconds,
           json_seconds=round(time.time() - ended - seconds, 2),
           steps=len(step_ends()) - steps, state=status["state"], ranks=len(status["ranks"]),
           out_of_touch=sum(not node["in_touch"] for node in status["nodes"]))


def raw_copy_seconds(host: str, total_bytes: float) -> float:
    block = os.urandom(BLOCK_BYTES)

    def send(_: int) -> None:
        with socket.create_connection((host, SINK_PORT), timeout=120) as stream:
            for _ in range(round(total_bytes / RAW_STREAMS / BLOCK_BYTES)):
                stream.sendall(block)
            stream.shutdown(socket.SHUT_WR)
            stream.recv(1)  # the sink closes once it has read all

    began = time.monotonic()
    with ThreadPoolExecutor(RAW_STREAMS) as pool:
        list(pool.map(send, range(RAW_STREAMS)))
    return round(time.monotonic() - began, 3)


def raw_copy(options: Options) -> None:
    """times a raw copy from this machine, for its later drain to the same one"""
    record("raw copy", source=socket.gethostname(), to=options.to,
           seconds=raw_copy_seconds(options.to, options.bytes))


def drain(options: Options) -> None:
    """drains nodes"""
    time.sleep(options.rest)
    began = time.time()
    answer = ferry("drain", *options.nodes, *(["--to", options.to] if options.to else []))
    record("drain", began=began, ended=time.time(), rest=options.rest, nodes=options.nodes,
           to=options.to, **answer)
    sys.exit(0 if answer["ok"] else 1)


def reclaim(options: Options) -> None:
    """gives this machine's agents their notice at a Unix time, and waits until they have left"""
    wait_until(options)
    late = round(time.time() - options.at, 1)  # a busy machine needs 10 s to start this script
    names = [path.stem for path in Path().glob("agent*.pid")]
    for name in names:
        os.kill(pid_of(name), signal.SIGTERM)
    wait_for("the agents to leave", lambda: not any(map(is_running, names)), options)
    record("reclaim", began=options.at, late=late, agents=len(names),
           seconds=round(time.time() - options.at, 1))


def wait_until(options: Options) -> None:
    """returns at a Unix time"""
    time.sleep(max(0, options.at - time.time()))


def slow_move(options: Options) -> None:
    """on the head: begins a slow drain, and returns while its state is on the way"""
    start("slow-move", PROGRAMS / "ferry", "drain", options.node, "--to", options.to, "--json",
          "--bandwidth", options.bandwidth, "--method", "stop-and-copy")
    wait_for("the copy", lambda: any(move["phase"] == "copy" for move in ferry("status")["moves"]),
             options, needs="slow-move")


def expect_abort(options: Options) -> None:
    """on the head, once the slow move's destination is lost: requires that every rank stayed"""
    wait_for("the drain to fail", lambda: not is_running("slow-move"), options)
    moves = json.loads(Path("slow-move.out").read_text())["moves"]
    outcomes = {move["outcome"] for move in moves}
    record("lost destination", outcomes=" ".join(outcomes), reason=moves[0]["reason"])
    sys.exit(0 if "aborted" in outcomes and "committed" not in outcomes else 1)


def finish(options: Options) -> None:
    """on the head: asks the job to stop, and prints its result"""
    shell = pid_of("job")
    os.kill(int(Path(f"/proc/{shell}/task/{shell}/children").read_text()), signal.SIGUSR1)
    wait_for("the job's end", lambda: not is_running("job"), options)
    status = int(Path("exit-status").read_text())
    record("end", status=status, result=" ".join(Path("job.out").read_text().split()[-4:]))
    sys.exit(Path("job.err").read_text()[-600:] if status else 0)


def collect(options: Options) -> None:
    """puts this machine's logs and records into one archive in a directory"""
    options.directory.mkdir(parents=True, exist_ok=True)
    with tarfile.open(options.directory / f"{socket.gethostname()}-records.tar.gz", "w:gz") as archive:
        for path in RECORDS.iterdir():
            if path.name not in NOT_COLLECTED:
                archive.add(path, path.name)


def clear(_: Options) -> None:
    """between two jobs, after `collect`: ends this machine's agents and removes its records"""
    os.chdir(RECORDS)
    for name in (path.stem for path in RECORDS.glob("*.pid")):
        if is_running(name):
            os.kill(pid_of(name), signal.SIGKILL)
    shutil.rmtree(RECORDS)


def parse_options() -> Options:
    parser = argparse.ArgumentParser(description=__doc__)
    verbs = parser.add_subparsers(required=True)

    def verb(action: Callable[[Options], None]) -> Callable[..., object]:
        own = verbs.add_parser(action.__name__.replace("_", "-"), help=action.__doc__)
        own.set_defaults(action=action)
        own.add_argument("--patience", type=float, default=90, help="seconds for any one wait")
        return own.add_argument

    add = verb(agents)
    add("--count", type=int, default=1)
    add("--pipe-pages", type=int, help="sets fs.pipe-user-pages-soft, which the agents share")
    add("--sink", action="store_true", help="also take raw copies")
    add = verb(launch)
    add("prefix", help="the machines are PREFIX0 and up")
    add("machines", type=int)
    add("ranks", type=int)
    add("--spares", type=int, required=True, help="the last so many machines")
    add("--agents", type=int, default=1, help="on each machine; several are named MACHINE:PORT")
    add("--first", type=int, default=0, help="the number of the first machine")
    add("--without", type=int, nargs="*", default=[], help="the numbers of machines that are gone")
    add("--notice", type=float, default=120, help="the seconds that a reclaimed node has")
    add("--traffic", type=str.split, default=[], help="further options for the generator")
    verb(watch)("seconds", type=float)
    add = verb(drain)
    add("nodes", nargs="+")
    add("--to")
    add("--rest", type=float, default=5, help="quiet seconds first, which give the step time")
    add = verb(raw_copy)
    add("to")
    add("bytes", type=float)
    verb(reclaim)("at", type=float)
    verb(wait_until)("at", type=float)
    add = verb(slow_move)
    add("node")
    add("to")
    add("bandwidth")
    verb(collect)("directory", type=Path)
    for action in expect_abort, finish, clear, sample, sink:
        verb(action)
    return parser.parse_args()


if __name__ == "__main__":
    given = parse_options()
    if given.action is agents and given.pipe_pages:
        Path("/proc/sys/fs/pipe-user-pages-soft").write_text(str(given.pipe_pages))
    if given.action not in (collect, clear, sample, sink):
        become_user()
    given.action(given)
