#!/usr/bin/python3
"""Launches a job on stand-in nodes, and prints what it took to reach the first step.

Run it in a network namespace of its own, or the connections of other programs are counted too.
"""

import argparse
import collections
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path


def connections_opened() -> int:
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith("Tcp:"))
    return int(values[names.index("ActiveOpens")])


def cpu_seconds_by_program(launcher: int) -> dict[str, float]:
    """Of the launcher and all its descendants that still run."""
    seconds: dict[str, float] = collections.defaultdict(float)
    pids = [launcher]
    for pid in pids:
        try:
            name = "launcher" if pid == launcher else Path(f"/proc/{pid}/comm").read_text().strip()
            seconds[name] += time.clock_gettime((~pid << 3) | 2)
            for children in Path(f"/proc/{pid}/task").glob("*/children"):
                pids += map(int, children.read_text().split())
        except OSError:
            pass  # it has ended
    return {name: round(total, 2) for name, total in seconds.items()}


def first_step_end(times: Path) -> float | None:
    lines = times.read_text().split("\n")[:-1] if times.exists() else []
    return float(lines[1].split()[1]) if len(lines) > 1 else None


def measure(options: argparse.Namespace, home: Path) -> dict[str, object]:
    ferry, times = options.build / "bin/ferry", home / "steps"
    ranks = options.nodes * options.ranks_per_node
    command = [ferry, "run", "--local", options.nodes, "--slots", options.ranks_per_node,
               "-n", ranks, "--bind-to", "none", "--log-dir", options.logs or home / "logs",
               options.build / "examples/traffic", "--neighbours", 26, "--rate", 26,
               "--rewrite", 0.001, "--until", home / "stop", "--progress", "1G",
               "--timed-rank", ranks - 1, "--step-times", times, "--flush-every", 0]
    opened, began = connections_opened(), time.time()
    with subprocess.Popen(list(map(str, command)), cwd=home, stdin=subprocess.DEVNULL,
                          stdout=subprocess.DEVNULL) as job:
        while not (ended := first_step_end(times)):
            if job.poll() is not None or time.time() > began + options.patience:
                break
            time.sleep(0.1)
        figures: dict[str, object] = {
            "launch_seconds": ended and round(ended - began, 2),
            "connections": connections_opened() - opened,
            "cpu_seconds": cpu_seconds_by_program(job.pid)}
        if ended:
            figures["status_seconds"] = [time_status(ferry, ranks) for _ in range(3)]
        job.terminate()
    return figures


def time_status(ferry: Path, ranks: int) -> float | None:
    """Nothing, unless the status lists every rank as running."""
    began = time.monotonic()
    status = subprocess.run([ferry, "status", "--json"], capture_output=True, check=False)
    seconds = round(time.monotonic() - began, 2)
    states = [rank["state"] for rank in json.loads(status.stdout or "{}").get("ranks", [])]
    return seconds if states == ["running"] * ranks else None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("nodes", type=int)
    parser.add_argument("ranks_per_node", type=int)
    parser.add_argument("--build", type=lambda path: Path(path).resolve(), default="build")
    parser.add_argument("--patience", type=float, default=120, help="seconds until it gives up")
    parser.add_argument("--logs", type=Path, help="keep the agents' logs in this directory")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="ferry-launch-", ignore_cleanup_errors=True) as home:
        os.environ["FERRY_HOME"] = home
        print(json.dumps({"nodes": options.nodes, **measure(options, Path(home))}))


if __name__ == "__main__":
    main()
