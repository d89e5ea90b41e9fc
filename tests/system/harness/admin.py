"""What the tests of `ferry roll` and `ferry replace` share."""

import functools
from pathlib import Path

from .ferry import Ferry, Job
from .processes import Running
from .slurm import Slurm


def start_under_salloc(
    slurm: Slurm, nodes: int, *arguments: object, cwd: Path | None = None, options: tuple[str, ...] = ()
) -> Job:
    """`ferry run` on the login node, in an allocation that may lose any of its nodes."""
    ferry, inside = slurm.ferry, slurm.network.inside("head")
    salloc = "salloc", f"--nodes={nodes}", "--ntasks-per-node=2", *options
    return ferry.spawn(
        *salloc,
        ferry.program,
        "run",
        *arguments,
        inside=inside,
        cwd=cwd,
        env={**slurm.environment(), "SALLOC_NO_KILL": "set"},
        kind=functools.partial(Job, ferry.command, inside),
    ).wait_running()


class Turns:
    """`command` is for --exec. It notes its node, and waits while the test does its work."""

    def __init__(self, ferry: Ferry) -> None:
        self._directory: Path = ferry.make_directory(ferry.root / "turns")
        self._taken = 0
        self.command = (
            f"cd {self._directory}; echo $FERRY_NODE >>log; "
            "until [ -s $FERRY_NODE ]; do sleep 0.1; done; "
            "status=$(cat $FERRY_NODE); rm $FERRY_NODE; exit $status"
        )

    def nodes(self) -> list[str]:
        """One name for each time that the command has started."""
        log = self._directory / "log"
        return log.read_text().split() if log.exists() else []

    def take(self, roll: Running) -> str:
        roll.wait_for(lambda: len(self.nodes()) > self._taken, "the next node's command")
        self._taken += 1
        return self.nodes()[self._taken - 1]

    def end(self, node: str, status: int = 0) -> None:
        (self._directory / node).write_text(str(status))
