"""Forgeries of notices, second attempts, the process's state, caches, bindings and bad links."""

from ..base import attempts
from .common import breaks, spoil_value


@breaks(29)
def notice_missed(record):
    next(order for order in record.commands("drain") if order.get("aloof"))["time"] -= 30


@breaks(37)
def same_destination_again(record):
    moves = next(
        attempts(order)
        for order in record.commands("drain")
        if order.get("spoiled") and attempts(order)[0]["outcome"] == "aborted"
    )
    moves[1]["to"] = moves[0]["to"]


@breaks(67)
def advice_lost(record):
    spoil_value(record, "mappings")


@breaks(68)
def pending_signal_lost(record):
    spoil_value(record, "state-signal")


@breaks(68)
def refusal_without_a_name(record):
    if (record.plan["obstacle"] or [None])[0] != 68:
        raise LookupError
    start, end = record.time_of("begin") + 2, record.time_of("stop") - 4
    orders = (order for order in record.commands("drain") if start < order["time"] and order["end"] < end)
    next(move for order in orders for move in attempts(order))["reason"] = "it cannot move"


@breaks(81)
def line_overwritten(record):
    spoil_value(record, "common")


@breaks(93)
def binding_lost(record):
    record.facts[1]["O"][-1] += " 99"


@breaks(97)
def bad_link_not_named(record):
    next(event for event in record.of("fault") if "named" in event)["named"].append("head")
