"""Forgeries of drains that plead local files without a right to."""

from .. import Checker
from ..base import attempts, named_nodes
from ..refusals import JOINS, SHARING
from .common import breaks


def _free_drains(checker):
    """Those that must succeed unless local files tie their ranks."""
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


def _refuse(record, order, **fields):
    """Turns a drain that has succeeded into one that has been refused."""
    reason = f"it would share /media/disk/user with a rank of the destination; give {SHARING}"
    for move in order["answer"]["moves"]:
        move.update(outcome="refused", phase="prepare", reason=reason, **fields)
        beats = record.beats[move["rank"]]
        beats[:] = [beat for beat in beats if int(beat[1]) / 1e9 < order["time"]]
    order["answer"]["ok"] = False
    order.update(status=1, errors=f"ferry: {reason}")


def _true_refusal(record):
    checker = Checker(record)
    order = next(order for order in _free_drains(checker) if checker.left_behind(order))
    return checker, order, [move for move in order["answer"]["moves"] if move["outcome"] != "committed"]


@breaks(26)
def agent_stayed_until_the_end(record):
    if Checker(record).works_locally:
        raise LookupError
    event, end = record.of("sigterm")[0], record.of("launcher")[-1]["end"]
    event.update(left=False, time=end - 200, end=end)


@breaks(13)
def empty_node_passed_over(record):
    checker = Checker(record)
    order = next(
        order
        for order in _free_drains(checker)
        if checker.works_locally and order["status"] == 0
        if len(checker.empty_nodes(order)) >= len(named_nodes(order))
    )
    _refuse(record, order, to=[*checker.occupied(order["time"]) - set(named_nodes(order))][0])


@breaks(13)
def node_that_has_just_emptied_passed_over(record):
    _, order, _ = _true_refusal(record)
    record.plan = {**record.plan, "nodes": [*record.plan["nodes"], "new"]}
    for words, seconds in [(["drain", "new"], 0.002), (["undrain", "new"], 0.001)]:
        time = order["time"] - seconds
        record.events.append({**order, "words": words, "time": time, "end": time, "status": 0, "owned": False})
        record.events[-1]["answer"] = {"ok": True}


@breaks(13)
def ranks_without_local_files_refused(record):
    _true_refusal(record)
    record.plan = {**record.plan, "own_directories": False, "tmpdir": None}


@breaks(13)
def one_rank_refused_for_another_reason(record):
    _, _, moves = _true_refusal(record)
    others = [move for move in moves if move["rank"] != moves[0]["rank"]]
    for move in (move for move in moves if move["rank"] == others[-1]["rank"]):
        move["reason"] = "the destination was silent"


@breaks(13)
def one_rank_never_tried(record):
    _, order, moves = _true_refusal(record)
    last = [move for move in moves if move["rank"] != moves[0]["rank"]][-1]
    order["answer"]["moves"] = [move for move in order["answer"]["moves"] if move["rank"] != last["rank"]]


@breaks(13)
def refused_for_a_rank_that_was_not_there(record):
    for move in _true_refusal(record)[2]:
        move["to"] = "elsewhere" + move["from"]


@breaks(13)
def refused_for_a_shared_directory(record):
    for move in _true_refusal(record)[2]:
        move["reason"] = JOINS.sub("it would share /media/work with a rank of the destination", move["reason"])


@breaks(13)
def drain_refused_for_fuse_although_it_is_accepted(record):
    order = next(order for order in _free_drains(Checker(record)) if order["status"] == 0)
    _refuse(record, order, to=order["answer"]["moves"][0]["to"])
    for move in order["answer"]["moves"]:
        move["reason"] = "it uses the FUSE mount /media/work (fuse); to move it all the same, give --accept fuse"
