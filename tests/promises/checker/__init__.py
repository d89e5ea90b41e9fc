"""Holds a record against the promises. Their numbers are those of list.md."""

from .commands import Commands
from .nodes import Nodes
from .outcome import Outcome
from .ranks import Ranks
from .site import Site


class Checker(Outcome, Ranks, Commands, Nodes, Site):
    """Runs every method whose name begins with check_."""
