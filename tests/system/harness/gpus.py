"""Nodes with GPUs, on the stand-in driver of tests/programs/gpu. It needs root, for a /dev of the test's own."""

import os
import subprocess
import time
import uuid
from pathlib import Path

from .paths import program
from .processes import wait_until

OWN_DEVICES = """set -e; mount -t tmpfs -o mode=1777 devices "$0"; cd "$0"
for name in null zero full random urandom tty ptmx fd stdin stdout stderr; do cp -a /dev/$name .; done
mkdir pts shm; mount --bind /dev/pts pts; mount --bind /dev/shm shm
cp -a /dev/full nvidiactl; touch nvidia0 nvidia1; chmod 666 nvidia?; cd /; mount --move "$0" /dev"""


class NodeGpus:
    """The two GPUs of one node, which is a network namespace."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self.uuids = [f"GPU-{uuid.uuid4()}" for _ in range(2)]
        self.describe()

    def describe(
        self, driver: str = "580.1", name: str = "H200", mebibytes: int = 64, count: int = 2, mig: bool = False
    ) -> None:
        draft = self._directory / "draft"
        draft.write_text("\n".join([driver, *(f"{each} {name} {mebibytes} {mig:d}" for each in self.uuids[:count])]))
        draft.rename(self._directory / "gpus")
        time.sleep(0.1)  # an agent keeps its last survey for gpu_survey_age_for_move

    def lose_first_gpu(self) -> None:
        (self._directory / "first_gpu.is_lost").touch()

    def calls(self) -> list[str]:
        log = self._directory / "calls"
        return log.read_text().split() if log.exists() else []

    def fail(self, call: str) -> None:
        (self._directory / f"{call}.fails").touch()

    def will_fail(self, call: str) -> bool:
        return (self._directory / f"{call}.fails").exists()

    def hang(self, call: str) -> None:
        (self._directory / f"{call}.hangs").touch()

    def wait_for_hang(self, call: str) -> None:
        wait_until((self._directory / f"{call}.waits").exists, f"the driver's {call}")

    def release(self, call: str) -> None:
        (self._directory / f"{call}.hangs").unlink()


class Gpus:
    """Make this before any node, and give `environment` to the agents and to the job."""

    def __init__(self, ferry) -> None:
        assert os.getppid() == 1, "the test must have namespaces of its own"
        self._ferry = ferry
        self._directory = ferry.make_directory(ferry.root / "gpus")
        subprocess.run(["sh", "-c", OWN_DEVICES, ferry.make_directory(ferry.root / "dev")], check=True)
        self.environment = {
            "FERRY_MOVE_GPUS": "1",
            "STAND_IN_GPUS": str(self._directory),
            "LD_LIBRARY_PATH": str(program("gpu/stand-in")),
        }

    def node_of(self, pid: int | str) -> NodeGpus:
        return NodeGpus(self._ferry.make_directory(self._directory / str(os.stat(f"/proc/{pid}/ns/net").st_ino)))
