"""Operators and faults. The job calls each of its actors again and again, in a thread of its own."""

from .absences import *
from .administrators import *
from .clauses import *
from .dying import *
from .faults import *
from .emergencies import *
from .endgames import *
from .finales import *
from .hosts import *
from .lenders import *
from .maintenance import *
from .operators import *
from .outages import *
from .racers import *
from .strangers import *
from .travels import *
from .trials import *
from .waves import *
from .weather import *
