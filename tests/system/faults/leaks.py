"""What a job holds between its drains, and whether that stays level."""

import os
from pathlib import Path

from harness import wait_until
from harness.processes import of_those_left, open_files_of, threads_of

from .scene import Scene


def _memory_kib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().partition("RssAnon:")[2].split()[0])


def _descriptors(pid: int, of_udp: bool) -> int:
    files = open_files_of(pid)
    udp = {f"socket:[{line.split()[9]}]" for line in Path(f"/proc/{pid}/net/udp").read_text().splitlines()[1:]}
    return sum((file in udp) == of_udp for file in files)


MEASURES = {"KiB": _memory_kib, "descriptors": lambda pid: _descriptors(pid, False),
            "UDP": lambda pid: _descriptors(pid, True),
            "threads": lambda pid: len(threads_of(pid)),
            "mappings": lambda pid: Path(f"/proc/{pid}/maps").read_text().count("\n")}

# By how much the least level of the last third may exceed the greatest of the first. A process keeps
# the sockets of its last 64 signs of life.
SLACK = {"KiB": 8192, "descriptors": 2, "UDP": 64, "threads": 1, "mappings": 20, "processes": 0, "files": 2}


class Leaks:
    def __init__(self, scene: Scene) -> None:
        self._scene = scene
        self.samples: dict[str, list[int]] = {}

    def sample(self) -> None:
        """Of several processes of one kind, the largest counts."""
        scene, ferry = self._scene, self._scene.ferry
        kinds = {"agent": [agent.pid for agent in scene.nodes.agents.values()],
                 "rank": [rank["pid"] for rank in scene.status()["ranks"]], "launcher": [scene.job.pid]}
        levels = {f"{kind} {unit}": max(of_those_left(measure, pids))
                  for kind, pids in kinds.items() for unit, measure in MEASURES.items()}
        levels["all processes"] = len(scene.nodes.guests())
        levels["temporary files"] = sum(len(names + files) for _, names, files in os.walk(ferry.temporary))
        for what, level in levels.items():
            self.samples.setdefault(what, []).append(level)

    def check(self) -> None:
        """After the job's end."""
        for what, levels in self.samples.items():
            third = max(len(levels) // 3, 1)
            assert min(levels[-third:]) <= max(levels[:third]) + SLACK[what.split()[1]], f"{what} rose: {levels}"
        ferry = self._scene.ferry
        wait_until(lambda: not [*ferry.temporary.iterdir(), *ferry.home.glob("jobs/*")], "the job's files to go", 60)
