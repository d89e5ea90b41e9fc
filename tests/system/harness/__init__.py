"""Runs the real ferry, as a user would, for the system tests and the benchmarks."""

from .cluster import Cluster
from .ferry import Ferry, Job
from .network import Network
from .paths import BUILD, FERRY, SOURCE, example, program
from .processes import Finished, is_alive, wait_until

__all__ = ["BUILD", "FERRY", "SOURCE", "Cluster", "Ferry", "Finished", "Job", "Network",
           "example", "is_alive", "program", "wait_until"]
