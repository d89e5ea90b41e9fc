"""Control groups that give stand-in nodes a real limit of memory. Needs root."""

import contextlib
import os
import statistics
from collections.abc import Iterator
from pathlib import Path
from uuid import uuid4

from harness.processes import wait_until


@contextlib.contextmanager
def memory_groups(names: list[str]) -> Iterator[dict[str, Path]]:
    """A control group for each node, inside this process's own."""
    paths = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    own = Path("/sys/fs/cgroup" + ("/memory" + paths["memory"] if "memory" in paths else paths[""]))
    groups = {name: own / f"ferry-{os.getpid()}-{name}-{uuid4().hex}" for name in names}
    with contextlib.ExitStack() as stack:
        for group in groups.values():
            group.mkdir()
            stack.callback(group.rmdir)
            stack.callback(wait_until, lambda it=group: not (it / "cgroup.procs").read_text(), "an empty node")
        yield groups


def entering(group: Path) -> list[str]:
    """The prefix that runs a command in that group."""
    return ["sh", "-c", f'echo $$ >{group}/cgroup.procs; exec "$@"', "sh"]


def limit_memory(groups: list[Path], busy: list[Path], share_in_use: float) -> None:
    """All groups get the same limit, of which the median busy one has that share in anonymous pages."""
    is_v1 = (groups[0] / "memory.limit_in_bytes").exists()
    counters = [dict(map(str.split, (group / "memory.stat").read_text().splitlines())) for group in busy]
    used = statistics.median(int(each["rss" if is_v1 else "anon"]) for each in counters)
    for group in groups:
        (group / ("memory.limit_in_bytes" if is_v1 else "memory.max")).write_text(str(int(used / share_in_use)))
