"""A freezer cgroup inside the caller's own, for Slurm's proctrack/cgroup. Needs root and cgroup v1."""

import subprocess
import uuid
from pathlib import Path

ROOT = Path("/sys/fs/cgroup/freezer")
THAW = Path(__file__).parents[2] / "thaw"


def has_freezer() -> bool:
    return ROOT.is_dir()


class Freezer:
    """Is removed once its holder's standard input is closed, so also after a crash."""

    def __init__(self) -> None:
        own = Path("/proc/self/cgroup").read_text().split(":freezer:/")[1].split("\n")[0]
        self.path = ROOT / own / f"ferry-test-{uuid.uuid4().hex}"
        self.path.mkdir()
        self._holder = subprocess.Popen(["sh", "-c", 'cat; exec "$@"', "-", THAW, "--remove", self.path],
                                        stdin=subprocess.PIPE, start_new_session=True)

    def thaw(self) -> None:
        subprocess.run([THAW, self.path], check=True)

    def close(self) -> None:
        self._holder.communicate()
        assert self._holder.returncode == 0, f"{self.path} is left"
