"""Forgeries of waves, GPUs and borrowed machines."""

from ..base import attempts
from .common import breaks, spoil_value


@breaks(80)
def outdated_file_of_a_mate(record):
    spoil_value(record, "mate")


@breaks(141)
def last_wave_elsewhere(record):
    if record.plan["parting"]:
        raise LookupError
    orders = [o for o in record.commands("drain") if o["status"] == 0 and o["end"] < record.time_of("stop") - 6]
    moves = next(attempts(order) for order in orders if any(move["method"] == "waves" for move in attempts(order)))
    next(move for move in reversed(moves) if move["outcome"] == "committed")["to"] = "head"


@breaks(142, needs_exit_0=False)
def synced_entries_lost(record):
    texts = record.of("diaries")[0]["texts"]
    texts[0] = texts[0][: 16 * int(record.facts[0]["L"][-1])]


@breaks(145)
def device_memory_changed(record):
    spoil_value(record, "device")


@breaks(146)
def node_never_given_back(record):
    record.of("loans settle")[0]["settled"] = False


@breaks(147)
def released_with_ranks(record):
    record.of("loan ends")[0]["ranks"] = [1]


@breaks(148)
def allocation_kept(record):
    next(event for event in record.of("eviction") if event["end"] < record.time_of("stop") - 6)["freed"] = False
