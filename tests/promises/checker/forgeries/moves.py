"""Forgeries of messages, results, orders and files."""

from .. import Checker
from ..base import attempts, named_nodes, option
from .common import breaks, first_commit, own_lines, repeat_ticket, replace_word, require_present_launcher, spoil_value


@breaks(1)
def message_lost(record):
    del record.facts[1]["R"][5]


@breaks(1)
def last_message_lost(record):
    record.facts[1]["R"].pop()


@breaks(1)
def message_twice(record):
    record.facts[0]["R"].insert(7, record.facts[0]["R"][7])


@breaks(1)
def messages_swapped(record):
    lines = record.facts[0]["R"]
    at = next(
        at
        for at in range(len(lines) - 1)
        if lines[at].split()[:2] == lines[at + 1].split()[:2] and lines[at] != lines[at + 1]
    )
    lines[at], lines[at + 1] = lines[at + 1], lines[at]


@breaks(1)
def message_changed(record):
    replace_word(record.facts[0]["R"], 9, 4, "bad")


@breaks(2)
def digest_changed(record):
    lines, own = own_lines(record)
    replace_word(lines, own[1], 3, "0" * 16)


@breaks(3)
def two_incarnations(record):
    record.beats[0].insert(20, record.beats[0][19])


@breaks(3)
def epoch_in_two_places(record):
    order, move = first_commit(record)
    order["answer"]["moves"].append({**move, "to": move["from"]})


@breaks(5)
def call_refused(record):
    record.facts[0]["X"].append("MPI_Isend gave 16")


@breaks(6)
def job_stuck(record):
    record.events.append({"kind": "stuck", "what": "the job's end", "time": record.time_of("stop")})


@breaks(11)
def rank_on_drained_node(record):
    order = next(
        order
        for order in record.commands("drain")
        if order["status"] == 0
        and order.get("owned")
        and Checker(record).reopened(named_nodes(order)[0], order["end"]) > order["end"] + 1.5
    )
    next(beat for beat in record.beats[0] if order["end"] < int(beat[1]) / 1e9 < order["end"] + 0.9)[2] = named_nodes(
        order
    )[0]


@breaks(12)
def job_ended(record):
    require_present_launcher(record)
    record.of("launcher")[-1]["status"] = 125
    record.printed[-1]["stderr"].clear()


@breaks(16)
def dry_run_moved(record):
    first_commit(record)[0]["words"].append("--dry-run")


@breaks(17)
def wrong_destination(record):
    order = next(
        order
        for order in record.commands("move")
        if order["status"] == 0 and order["end"] < record.time_of("stop") - 6
        if any(move["outcome"] == "committed" for move in attempts(order))
    )
    order["words"][order["words"].index(option(order, "--to"))] = "elsewhere"


@breaks(24)
def status_contradicts_answer(record):
    order, _ = first_commit(record)
    order["answer"]["ok"] = not order["answer"]["ok"]


@breaks(39)
def crash_unnoticed(record):
    record.events.append(
        {"kind": "power-off", "why": "crash", "node": record.beats[0][-1][2], "time": record.time_of("stop")}
    )


@breaks(44)
def agent_crashed(record):
    record.events.append({"kind": "service-exit", "node": "n0", "status": -11, "time": record.time_of("begin")})


@breaks(45)
def process_left(record):
    record.of("leftovers")[0]["found"]["head"].append("load")


@breaks(53)
def node_stayed_away(record):
    if record.plan["ssh"] or record.plan["slurm"]:
        raise LookupError
    next(event for event in record.of("return") if event["end"] < record.time_of("stop") - 6)["back"] = False


@breaks(56)
def stayed_crowded(record):
    record.of("spread")[0]["crowded"] = ["n0"]


@breaks(60)
def sum_changed(record):
    if sum(line.startswith("0 ") for line in record.facts[0]["F"]) < 2:  # it would have nothing to differ from
        raise LookupError
    replace_word(record.facts[0]["F"], 0, 1, "bad")


@breaks(61)
def window_changed(record):
    spoil_value(record, "window")


@breaks(62)
def increment_lost(record):
    repeat_ticket(record, "window")


@breaks(65)
def child_forgot(record):
    spoil_value(record, "worker")


@breaks(66)
def clock_jumped(record):
    record.beats[0][-1][3] = "0"


def _spoil_file(record, name):
    if record.plan["caching"]:  # there it counts against P81
        raise LookupError
    spoil_value(record, name)


@breaks(74)
def file_changed(record):
    _spoil_file(record, "journal")


@breaks(75)
def file_came_back(record):
    _spoil_file(record, "flag")


@breaks(79)
def inode_changed(record):
    record.facts[0]["F"].append(next(line for line in record.facts[0]["F"] if line.startswith("name")) + "1")


@breaks(80)
def neighbours_parted(record):
    spoil_value(record, "neighbour")


@breaks(83)
def lock_was_free(record):
    spoil_value(record, "held")


@breaks(84)
def two_in_the_section(record):
    repeat_ticket(record, "lock")


@breaks(85)
def line_lost(record):
    lines, own = own_lines(record)
    del lines[own[1:-1][0]]


@breaks(85)
def last_line_lost(record):
    lines, own = own_lines(record)
    del lines[own[1:][-1]]


@breaks(85)
def error_line_twice(record):
    lines, own = own_lines(record, "stderr")
    lines.insert(own[-1], lines[own[-1]])


@breaks(86)
def attach_skipped(record):
    if len(record.printed) < 2:
        raise LookupError
    lines, own = own_lines(record)
    gone = lines[own[1:-1][0]].split()[1]
    for printed in record.printed:
        printed["stdout"][:] = [
            line
            for line in printed["stdout"]
            if not line.startswith("@1 ")
            or line.split()[1] == "end"
            or printed is record.printed[-1]
            and int(line.split()[1]) > int(gone)
        ]


@breaks(87)
def input_had_a_hole(record):
    replace_word(record.facts[0]["I"], 3, 0, "1")


@breaks(88)
def signal_twice(record):
    if not record.of("signal"):
        raise LookupError
    record.facts[0]["G"].append(str(len(record.of("signal")) + 1))


@breaks(95)
def history_forgot(record):
    _, move = first_commit(record)
    if any(event["why"] != "drained" for event in record.of("power-off")):
        raise LookupError
    answer = record.commands("history")[-1]["answer"]
    answer["moves"] = [found for found in answer["moves"] if found["rank"] != move["rank"]]
