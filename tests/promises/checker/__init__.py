"""Holds a record against the promises. Their numbers are those of list.md."""

from .answers import Answers
from .commands import Commands
from .clauses import Clauses
from .dying import Dying
from .emergencies import Emergencies
from .endgames import Endgames
from .full_nodes import FullNodes
from .homes import Homes
from .launchers import Launchers
from .maintenance import Maintenance
from .nodes import Nodes
from .outcome import Outcome
from .ranks import Ranks
from .refusals import Refusals
from .site import Site
from .trials import Trials
from .waves import Waves


class Checker(
    Outcome, Ranks, Commands, Answers, Endgames, Refusals, Nodes, Homes, Emergencies, Launchers, Site, Trials, Clauses,
    Maintenance, Waves, FullNodes, Dying,
):
    """Runs every method whose name begins with check_, and then `conclude`."""
