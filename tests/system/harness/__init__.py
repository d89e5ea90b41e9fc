"""Runs the real ferry, as a user would, for the system tests and the benchmarks."""

from .cluster import Cluster
from .ferry import Ferry, Job
from .hold_points import HoldPoints
from .network import Network
from .paths import BUILD, FERRY, SOURCE, example, program
from .processes import Finished, is_alive, wait_until
from .trial import Trial

__all__ = ["BUILD", "FERRY", "SOURCE", "Cluster", "Ferry", "Finished", "HoldPoints", "Job",
           "Network", "Trial", "example", "is_alive", "program", "wait_until"]
