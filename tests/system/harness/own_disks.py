"""Nodes that each have the working directory on a disk of their own."""

import hashlib
import os
import stat
from pathlib import Path

import pytest

from . import Cluster, HoldPoints

# For jobs whose ranks are moved one by one.
PARTED = "--accept", "local-sharing"


def seen_by(job, rank, directory):
    """The path by which a test reaches what that rank has there."""
    return Path(f"/proc/{job.rank(rank)['pid']}/root{directory}")


def names_seen_by(job, rank, directory):
    return sorted(os.listdir(seen_by(job, rank, directory)))


def describe_tree(top):
    """Each name's mode, time of modification, and contents."""
    found = {}
    for directory, subdirectories, files in os.walk(top):
        for path in (Path(directory, name) for name in subdirectories + files):
            status = path.lstat()
            contents = os.readlink(path) if path.is_symlink() else None
            if stat.S_ISREG(status.st_mode):
                with path.open("rb") as file:
                    contents = hashlib.file_digest(file, "md5").hexdigest()
            found[str(path.relative_to(top))] = status.st_mode, status.st_mtime_ns, contents
    return found


class OwnDisks(Cluster):
    def __init__(self, ferry, node_count, slots):
        self.holds = HoldPoints(ferry)
        super().__init__(ferry, node_count, slots=slots, private_directory=ferry.directory,
                         agent_env=self.holds.environment)

    def shell(self, name, script):
        """As root, in the working directory. Gives the output."""
        return self.network.hosts[name].shell(f"cd {self.ferry.directory}; {script}")

    def stage(self, names, script):
        """As the user, in the working directory of each node."""
        for name in names:
            self.ferry.execute("sh", "-ec", script, inside=self.network.inside(name)).ok()


@pytest.fixture
def hosts(ferry, namespaces):
    return ferry.own(OwnDisks(ferry, 3, slots=3))
