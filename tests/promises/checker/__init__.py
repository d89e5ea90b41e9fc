"""Holds a record against the promises. Their numbers are those of list.md."""

from .answers import Answers
from .commands import Commands
from .clauses import Clauses
from .endgames import Endgames
from .launchers import Launchers
from .nodes import Nodes
from .outcome import Outcome
from .ranks import Ranks
from .refusals import Refusals
from .site import Site
from .trials import Trials


class Checker(Outcome, Ranks, Commands, Answers, Endgames, Refusals, Nodes, Launchers, Site, Trials, Clauses):
    """Runs every method whose name begins with check_."""
