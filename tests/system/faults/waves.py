"""A drain that stands between two waves, and a group whose logs show what it has done to their files."""

import contextlib
import os
from collections.abc import Callable
from pathlib import Path

from harness import Ferry, wait_until
from harness.processes import Running

from .scene import Scene

WAVES = "--method", "waves"
LEAVING = range(1, 6)


def between_waves(scene: Scene, source: str = "host1", to: str = "host2") -> Running:
    """Returns the drain with rank 5 at its destination, and the second wave held before its flush."""
    drain, _ = scene.hold_at("source.flush", "drain", source, "--to", to, *WAVES)
    scene.holds.arm("source.commit")
    scene.holds.release("source.flush")
    scene.holds.wait("source.commit")
    scene.holds.arm("source.flush")
    scene.holds.release("source.commit")
    scene.holds.wait("source.flush")
    wait_for_placement(scene, [source] * 4 + [to])
    return drain


def wait_for_placement(scene: Scene, *choices: list[str]) -> list[str]:
    """Of the ranks that leave. A root that was cut off knows the moves only when it has heard from all nodes."""
    found: list[str] = []

    def is_placed() -> bool:
        ranks = scene.status()["ranks"][LEAVING.start:]
        found[:] = [rank["node"] for rank in ranks if rank["state"] != "lost"]
        return found in choices
    wait_until(is_placed, f"the ranks to be on {choices}")
    return found


class Group:
    """Ranks 1 to 5 on nodes with disks of their own. Each appends a number to a log there every millisecond."""

    def __init__(self, ferry: Ferry, stage: Callable[..., Scene], node_timeout: int = 60) -> None:
        self.disk = ferry.make_directory(ferry.root / "disk")
        self.scene = stage(4, "-n 6 --spares 2 --no-spread --bind-to none", node_timeout, slots=[1, 5, 5, 5],
                           timing=["--ticks", self.disk / "ticks"], private_directory=self.disk)

    def shell(self, name: str, script: str) -> str:
        return self.scene.network.hosts[name].shell(f"cd {self.disk}; {script}")

    def stores(self, name: str) -> list[str]:
        return self.shell(name, "find . -maxdepth 1 -name '.ferry-store-*'").split()

    def logs_seen_by(self, rank: int) -> list[int]:
        pid = self.scene.status()["ranks"][rank]["pid"]
        return [os.stat(f"/proc/{pid}/root{self.disk}/ticks/rank-{each}.ticks").st_ino for each in LEAVING]

    def check_logs(self) -> None:
        for rank in LEAVING:
            ticks = list(map(int, self.shell("host1", f"cat ticks/rank-{rank}.ticks").split()))
            assert ticks and ticks == list(range(len(ticks)))
        assert sorted(self.shell("host1", "ls ticks").split()) == [f"rank-{rank}.ticks" for rank in LEAVING]

    def finish(self) -> None:
        assert len({tuple(self.logs_seen_by(rank)) for rank in LEAVING}) == 1
        wait_until(lambda: not any(map(is_traced, self.scene.nodes.guests())), "the gates to open")
        self.scene.trial.finish()
        self.check_logs()
        assert [self.stores(name) for name in self.scene.nodes.names] == [[]] * 4


def is_traced(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return "TracerPid:\t0\n" not in Path(f"/proc/{pid}/status").read_text()
    return False
