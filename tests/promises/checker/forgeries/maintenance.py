"""Forgeries of transfers, shared windows, rolls, and replaced and patched nodes."""

from .. import Checker
from ..record import Record
from .common import breaks, repeat_ticket, spoil_value
from .site import _undisturbed_moves


def _patch(record: Record) -> dict:
    name = record.of("roll")[0]["name"]
    return next(patch for patch in record.of("patch") if patch["roll"] == name and patch["how"] != "fail")


def _without_faults(record: Record) -> Record:
    record.events = [event for event in record.events if event["kind"] != "fault"]
    return record


def _require_group(record: Record) -> None:
    if record.plan["parting"] or record.plan["homes"].count(record.plan["homes"][-1]) < 2:
        raise LookupError


@breaks(113)
def rank_ran_ahead_of_its_group(record: Record) -> None:
    _require_group(record)
    for beat in record.beats[0]:
        beat[2] = "elsewhere"


@breaks(114)
def rank_without_an_entry(record: Record) -> None:
    _require_group(record)
    order, move = next(pair for pair in _undisturbed_moves(record) if pair[0]["status"] == 0)
    order["answer"]["moves"].remove(move)


@breaks(115)
def two_groups_as_one_node(record: Record) -> None:
    record.facts[0]["H"][-1] = f"0 {record.plan['ranks']}"


@breaks(116)
def store_to_a_table_lost(record: Record) -> None:
    spoil_value(record, "table")


@breaks(116)
def table_read_while_a_rank_ran(record: Record) -> None:
    spoil_value(record, "table-ticks-lost")


@breaks(116)
def table_copied_for_each_rank(record: Record) -> None:
    repeat_ticket(record, "table")


@breaks(117)
def group_never_reunited(record: Record) -> None:
    if "fleeting" not in record.plan["load"]["with"]:
        raise LookupError
    record.of("launcher")[-1]["status"] = 125


@breaks(118)
def rank_on_a_node_in_its_turn(record: Record) -> None:
    node, since, until = Checker(record).stays[0][0]
    _patch(record).update(node=node, time=since, end=until)


@breaks(119)
def node_patched_twice(record: Record) -> None:
    record.events.append(dict(_patch(record)))


@breaks(119)
def node_skipped(record: Record) -> None:
    record.events.remove(_patch(record))


@breaks(119)
def failed_command_taken_for_done(record: Record) -> None:
    _patch(record)["how"] = "fail"


@breaks(119)
def roll_never_ended(record: Record) -> None:
    record.of("roll")[0]["status"] = 1


@breaks(119)
def roll_failed_without_a_cause(record: Record) -> None:
    order = _without_faults(record).commands("roll")[0]
    order.update(status=1, killed=False, end=order["time"])


@breaks(120)
def too_many_nodes_away(record: Record) -> None:
    record.events += [_patch(record) | {"node": node} for node in record.plan["nodes"]]


@breaks(120)
def node_left_drained(record: Record) -> None:
    _without_faults(record).of("roll")[0]["states"]["n0"] = "drained"


@breaks(121)
def successor_refused(record: Record) -> None:
    record.of("succession")[0]["status"] = 1


@breaks(121)
def old_machine_still_listed(record: Record) -> None:
    event = _without_faults(record).of("succession")[0]
    event["states"][event["old"]] = "spare"


@breaks(121)
def replacement_not_in_the_history(record: Record) -> None:
    record.of("succession")[0]
    record.commands("history")[-1]["answer"]["events"].clear()


@breaks(122)
def rank_on_the_old_machine(record: Record) -> None:
    record.of("succession")[0]["old_ranks"] = [1]


@breaks(123)
def library_of_the_new_node(record: Record) -> None:
    spoil_value(record, "library")
