"""Forgeries of drains that fail without a right to."""

from .. import Checker
from ..base import attempts
from ..refusals import SHARING
from .common import breaks


def _free_drains(checker):
    """Those that must succeed."""
    return (
        order
        for order in checker.record.commands("drain")
        if order.get("owned")
        and order["answer"]
        and attempts(order)
        and checker.started < order["time"]
        and order["end"] < checker.end
        and not {"--to", "--timeout"} & set(order["words"])
        and not checker.plan["memory_limit"]
        and not checker.disturbances(order["time"], order["end"], but=order)
        and checker.had_room(order)
    )


def _refuse(record, reason):
    """Turns a drain that has succeeded into one that has been refused."""
    order = next(order for order in _free_drains(Checker(record)) if order["status"] == 0)
    for move in order["answer"]["moves"]:
        move.update(outcome="refused", phase="prepare", reason=reason)
    order["answer"]["ok"] = False
    order.update(status=1, errors=f"ferry: {reason}")
    return order


@breaks(26)
def agent_stayed_until_the_end(record):
    event, end = record.of("sigterm")[0], record.of("launcher")[-1]["end"]
    event.update(left=False, time=end - 200, end=end)


@breaks(13)
def whole_group_refused(record):
    _refuse(record, f"it would be parted from its group; give {SHARING}")


@breaks(13)
def drain_gave_up_with_room(record):
    _refuse(record, "the destination was silent")


@breaks(13)
def disturbed_drain_refused_for_fuse_although_it_is_accepted(record):
    order = _refuse(record, "it uses the FUSE mount /media/work; give --accept fuse")
    record.events.append({**order, "words": ["undrain", "elsewhere"], "status": 2, "owned": False, "answer": None})
