"""Forgeries of cancelled drains, common stalls, warnings and large messages."""

from ..base import attempts, option
from .common import breaks, spoil_value


@breaks(21)
def closed_after_cancel(record):
    record.of("revoked")[0]["state"] = "draining"


@breaks(22)
def frozen_in_turn(record):
    order = next(order for order in record.commands("drain") if order.get("together") and order["status"] == 0)
    if order["end"] > record.time_of("stop") - 4:
        raise LookupError
    for beat in record.beats[attempts(order)[0]["rank"]]:
        beat[1] = str(int(beat[1]) + 100 * 10**9)


@breaks(41, needs_exit_0=False)
def cut_without_warning(record):
    next(event for event in record.of("fault") if event.get("untended"))
    record.printed[-1]["stderr"] = [line for line in record.printed[-1]["stderr"] if "mend the network" not in line]


@breaks(57)
def placed_rank_spread_out(record):
    order, move = next(
        (order, move)
        for order in record.commands("move")
        for move in attempts(order)
        if move["outcome"] == "committed"
    )
    later = {**move, "epoch": move["epoch"] + 1, "from": option(order, "--to"), "cause": "spreading out"}
    order["answer"]["moves"].append(later)


@breaks(64)
def giant_message_changed(record):
    spoil_value(record, "giant")


@breaks(8)
def all_peers_told(record):
    if record.of("fault") or any("fails after" in line for lines in record.logs.values() for line in lines):
        raise LookupError
    drains = record.commands("drain")
    order = next(order for order in drains if {move["outcome"] for move in attempts(order)} == {"committed"})
    attempts(order)[0]["control_messages"] += 1000


@breaks(50)
def link_on_the_listed_network(record):
    record.of("recovery")[0]["links"].append("10.90.0.2")


@breaks(63)
def other_transport_allowed(record):
    record.of("trespass")[0]["status"] = 0
