"""Shows that the checker can fail: each forgery of a sound record must break its promise.

A forgery that the record has no material for raises LookupError or StopIteration.
"""

import copy

from .. import Checker

# These fill FORGERIES.
from . import answers, clauses, full_nodes, launchers, maintenance, moves, refusals, site, trials, waves, whole_nodes
from .common import FORGERIES


def forge(record, done):
    """Tries the forgeries that are not in `done`. Gives for each whether it was caught."""
    caught = {}
    has_failed = record.of("launcher")[-1].get("status") or any(e["why"] == "crash" for e in record.of("power-off"))
    for promise, forgery in FORGERIES:
        if forgery.__name__ in done or forgery.needs_exit_0 and has_failed:
            continue
        forged = copy.copy(record)
        forged.events, forged.beats = (
            copy.deepcopy(record.events),
            [[list(beat) for beat in beats] for beats in record.beats],
        )
        forged.facts = [
            type(facts)(list, {kind: list(lines) for kind, lines in facts.items()}) for facts in record.facts
        ]
        forged.printed = [{stream: list(lines) for stream, lines in printed.items()} for printed in record.printed]
        forged.event_log = copy.deepcopy(record.event_log)
        forged.packed = list(record.packed)
        try:
            forgery(forged)
        except (LookupError, StopIteration):
            continue
        broken = Checker(forged).broken
        caught[forgery.__name__] = promise in broken if promise else not broken
    return caught
