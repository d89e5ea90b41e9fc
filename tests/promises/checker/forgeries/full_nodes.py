"""Forgeries of collectives, relays, clean memory, snapshots, huge pages and root's commands."""

from ..record import Record
from .common import breaks, own_lines, replace_word, spoil_value


def _require_line(record: Record, words: str) -> None:
    next(line for lines in record.logs.values() for line in lines if words in line)


def _in_peace(record: Record, kind: str) -> dict:
    """The first event of that kind, in a record without faults and moves."""
    others = {id(event) for event in record.of("fault") + record.commands("move")}
    record.events = [event for event in record.events if id(event) not in others]
    return next(event for event in record.of(kind) if event["end"] < record.time_of("stop") - 10)


@breaks(124)
def collective_wrong(record: Record) -> None:
    spoil_value(record, "teams")


@breaks(125)
def sum_in_another_order(record: Record) -> None:
    sums = record.facts[1]["F"]
    sums.append(next(line for line in sums if line.startswith("team:")) + "0")


@breaks(126)
def relayed_message_lost(record: Record) -> None:
    _require_line(record, "relay: has a connection")
    record.facts[1]["R"].pop()


@breaks(127)
def relay_stuck(record: Record) -> None:
    _require_line(record, "relay: has a connection")
    pause = next(event for event in record.of("fault") if event["what"] == "pause")
    record.events.append({"kind": "stuck", "what": "the job", "time": pause["end"]})


@breaks(128)
def drained_relay_missed(record: Record) -> None:
    _require_line(record, "relay: has a connection")
    if record.plan["ragged"]:
        raise LookupError
    event = _in_peace(record, "steps without")
    event["end"] += 5
    later = {id(order) for order in record.commands("drain") if order["time"] > event["time"]}
    record.events = [event for event in record.events if id(event) not in later]


@breaks(129)
def stale_page(record: Record) -> None:
    _require_line(record, "the freeze does not read them")
    lines, own = own_lines(record)
    replace_word(lines, own[0], 3, "bad")


@breaks(130)
def probes_child_seen(record: Record) -> None:
    spoil_value(record, "childless")


@breaks(131)
def killed_for_a_snapshot(record: Record) -> None:
    next(event for event in record.of("memory") if record.plan["scenario"] == "brim")["kills"] = 1


@breaks(132)
def hole_filled(record: Record) -> None:
    spoil_value(record, "huge-pages")


@breaks(133)
def job_not_listed(record: Record) -> None:
    _in_peace(record, "host status")["answer"]["jobs"] = []


@breaks(134)
def closed_host_took_a_job(record: Record) -> None:
    _in_peace(record, "host status")["is_closed"] = True
