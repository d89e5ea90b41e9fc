"""Forgeries of groups, files that go home, deadlines, storms and outages."""

from .. import Checker
from .common import breaks, spoil_value


def _tree(record, when, spare=False):
    checker = Checker(record)
    if checker.crashes or checker.deferred or any(map(checker.was_away, record.plan["homes"])):
        raise LookupError
    event = next(event for event in record.of("trees") if event["when"] == when)
    return event["trees"][record.plan["nodes"][record.plan["active"] if spare else 0]]


def _fault(record, what):
    return next(event for event in record.of("fault") if event["what"] == what)


@breaks(101)
def group_parted(record):
    if record.plan["parting"] or record.plan["homes"][1] != record.plan["homes"][0] or Checker(record).crashes:
        raise LookupError
    checker = Checker(record)
    epoch = checker.lasting_moves(1)[1]["epoch"]
    for move in checker.commits[1][epoch] if checker.lasting_moves(0)[1] else []:
        move["to"] = "elsewhere"


@breaks(102)
def staged_input_left_behind(record):
    spoil_value(record, "estate")


@breaks(103)
def file_of_the_destination_seen(record):
    spoil_value(record, "estate-foreign")


@breaks(103)
def file_of_a_spare_replaced(record):
    _tree(record, "at the end", spare=True)["estate/0/result.0"] = "the group's"


@breaks(103)
def stop_file_unseen(record):
    record.of("stop file")[0].update(seen=False, stayed=True)


@breaks(104)
def old_copy_kept(record):
    tree = _tree(record, "at the end")
    tree[next(name for name in tree if name.endswith(("/restart", "/restart.0")))] = "an old one"


@breaks(104)
def removal_not_applied(record):
    _tree(record, "at the end")["out.0/dump.0"] = "directory"


@breaks(104)
def outdated_files_behind_status_0(record):
    next(event for event in record.of("absence") if event["how"] == "gone")["how"] = "full"


@breaks(105)
def return_not_durable(record):
    del _tree(record, "recovered")["out.0/journal"]


@breaks(105, needs_exit_0=False)
def recovered_an_old_restart_file(record):
    if Checker(record).complete or not Checker(record).crashes or int(record.facts[0]["D"][-1]) == 0:
        raise LookupError
    event = next(event for event in record.of("trees") if event["when"] == "recovered")
    event["trees"]["n0"]["out.0/restart"] = "8 bytes, 0, begins 0000000000000000"


@breaks(106)
def deadline_missed(record):
    event = next(event for event in record.of("notice") if event["raw"] <= 0.8501 * event["seconds"])
    event["end"] = event["time"] + event["seconds"] + 0.1


@breaks(107)
def storm_piled_up(record):
    event = record.of("storm")[0]
    event["places"] += event["places"][:1] * 2 * record.plan["per_node"]


@breaks(108)
def half_a_node_moved(record):
    event = record.of("overfilled")[0]
    event["after"].remove(next(node for node in event["nodes"] if node in event["after"]))


@breaks(109)
def slow_spare_taken(record):
    event = _fault(record, "bad spares")
    event["places"] += event["kinds"]


@breaks(110)
def outage_ended_the_job(record):
    _fault(record, "outage")
    record.of("launcher")[-1]["status"] = 125


@breaks(110, needs_exit_0=False)
def dead_node_awaited(record):
    record.of("certain death")[0]["time"] -= 900


@breaks(111, needs_exit_0=False)
def ended_job_ran_again(record):
    record.of("revenant")[0]["states"].append("running")


@breaks(112)
def healthy_node_stayed_closed(record):
    record.of("convalescence")[0]["closed"] = ["n0"]
