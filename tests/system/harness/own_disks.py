"""Nodes that each have the working directory on a disk of their own."""

import pytest

from . import Cluster, HoldPoints

# For jobs whose ranks work in one local directory, and are moved one by one. The directories are still compared.
PARTED = "--accept", "local-sharing"
# For a later move of one of them, which would miss the old copies that the others have left.
WITHOUT_OLD_COPIES = "--accept", "local-files"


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
