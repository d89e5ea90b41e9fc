"""Forgeries for a job whose commands come one at a time, such as `orderly`."""

from .common import breaks, replace_word, spoil_value


def _alone(record, *commands):
    """Replaces all commands by these. Each is its words, its exit status and its answer."""
    begin = record.time_of("begin")
    record.event_log = []
    record.events = [event for event in record.events if event["kind"] not in ("command", "stop", "service-exit")]
    record.events += [
        {
            "kind": "command",
            "words": [*words.split(), "--json"],
            "on": "head",
            "status": status,
            "answer": answer,
            "errors": "ferry: rank 0 stays on n0, in phase copy",
            "time": begin + at / 100,
            "end": begin + at / 100 + 0.005,
        }
        for at, (words, status, answer) in enumerate(commands)
    ]
    record.events += [{"kind": "stop", "time": begin + 60}]
    record.of("launcher")[-1]["end"], record.of("teardown")[0]["time"] = begin + 70, begin + 80
    record.logs = {}
    for beats in record.beats:
        del beats[:]


def _status(record, node, epoch, state="active", copies=1, **rank):
    places = [node, *record.plan["homes"][1:]]
    ranks = [
        {"rank": number, "node": place, "epoch": 0, "pid": 2, "movable": True, "obstacle": ""}
        for number, place in enumerate(places)
    ]
    ranks[0].update(epoch=epoch, **rank)
    nodes = [
        {
            "name": name,
            "state": state if name == node else "active",
            "pid": 1,
            "ranks": [number for number, place in enumerate(places) if place == name],
        }
        for name in record.plan["nodes"]
    ]
    return "status", 0, {"job": "j", "state": "running", "nodes": nodes, "ranks": ranks[:1] * (copies - 1) + ranks}


def _move(source="n0", to="n1", epoch=1, **changes):
    return {
        "id": f"0.{epoch}",
        "time": 0,
        "rank": 0,
        "from": source,
        "to": to,
        "epoch": epoch,
        "outcome": "committed",
        "reason": "",
        "phase": "copy",
        "freeze_seconds": 1,
        "bytes": 10**7,
        "channels": 1,
        "control_messages": 1,
        "method": "pre-copy",
        "dirty_tracking": True,
        "predicted_bytes": 0,
        "twin_failure": "",
        **changes,
    }


def _order(words, *moves, status=0, **answer):
    return words, status, {"ok": status == 0, "seconds": 1, "moves": list(moves), **answer}


def _history(*moves):
    return "history", 0, {"forgotten": 0, "moves": list(moves)}


def _moved(record, words, **changes):
    _alone(record, _status(record, "n0", 0), _order(words, _move(**changes)), _status(record, "n1", 1))


def _toured(record, first_order, route, cause="spreading out: crowded"):
    """Orders take rank 0 along the route. It makes the last move unasked, beside a dry run."""
    moves = [_move(f"n{a}", f"n{b}", epoch) for epoch, (a, b) in enumerate(zip(route, route[1:], strict=False), 1)]
    moves[-1]["cause"] = cause
    orders = [_order(first_order if move["epoch"] == 1 else f"drain {move['from']}", move) for move in moves[:-1]]
    _alone(
        record,
        *orders,
        _status(record, f"n{route[-2]}", len(orders)),
        _order("drain n0 --dry-run"),
        _status(record, f"n{route[-1]}", len(moves)),
        _history(*moves),
    )


def _untold(record, words, **answer):
    _alone(record, _order(words, status=1, **answer), _history(_move()))


def _later_launcher(record, first_end, *slices):
    """Rank 0's lines end early, and a second launcher prints those slices of them."""
    if len(record.printed) > 1:
        raise LookupError
    lines, first = record.printed[0]["stdout"], record.of("launcher")[0]
    own = [line for line in lines if line.startswith("@0 ")]
    lines[:] = [line for line in lines if not line.startswith("@0 ")] + own[:first_end]
    record.printed.append({"stdout": [line for part in slices for line in own[part]], "stderr": []})
    record.events.append({**first, "number": 1})
    first["killed"] = True


def _stopped(record, words, *events):
    record.of("launcher")[-1]["status"] = 125
    record.printed[-1]["stderr"].append(words)
    record.events += [{"time": record.time_of("stop"), "end": record.time_of("stop"), **event} for event in events]


def _signal_to_pid(record, *arrivals):
    record.events.append(
        {
            "kind": "numbered signals",
            "time": record.time_of("begin"),
            "rank": 0,
            "node": "nowhere",
            "asked": 0,
            "sent": [[10**6, 0]],
        }
    )
    for rank in arrivals:
        record.facts[rank]["J"].append(str(10**6))


def _add_facts(record, kind, *lines):
    """One for each rank, from rank 0 on."""
    for facts, line in zip(record.facts, lines, strict=False):
        facts[kind].append(line)


def _own_lines(record, stream="stdout"):
    lines = record.printed[-1][stream]
    return lines, [at for at, line in enumerate(lines) if line.startswith("@0 ")]


def _line_twice(record):
    lines, own = _own_lines(record)
    lines.insert(own[1], lines[own[1]])


def _lines_swapped(record):
    lines, own = _own_lines(record)
    lines[own[1]], lines[own[2]] = lines[own[2]], lines[own[1]]


def _error_line_lost(record):
    lines, own = _own_lines(record, "stderr")
    del lines[own[1:][0]]


def _outdated_at_home(record):
    for kind, version in ("reference trees", "new"), ("trees", "old"):
        record.events.append({"kind": kind, "time": 0, "when": "at the end", "trees": {"n0": {"restart": version}}})


def _gave_up_on_a_child(record):
    _alone(record, _order("drain n0 --timeout 60", _move(outcome="refused", reason="it has a child process"), status=1))
    record.commands("drain")[0]["patient"] = True


def _false_obstacle(record):
    _alone(record, _status(record, "n0", 0, movable=False, obstacle="a child process"))
    record.beats[0].append(["0", str(int((record.time_of("begin") - 5) * 1e9)), "n0", "0", "2", "n0", "0"])


def _move_forgotten(record):
    _alone(record, _order("move 0 --to n1", _move()), _history())
    record.commands("history")[0]["time"] += 9


def _twin_elsewhere(record):
    record.beats[0].append([*record.beats[0][-1][:2], "elsewhere", *record.beats[0][-1][3:]])


_RIFT = {"kind": "fault", "what": "rift", "ways": [["n0"], ["n1"]], "fatal": True}
_CRASH = {"kind": "power-off", "why": "crash", "node": "n1"}
FORGED = {
    "twin_elsewhere": (3, _twin_elsewhere),
    "never_ended": (2, lambda r: r.facts[0]["Z"].clear()),
    "typed_input_lost": (87, lambda r: r.of("typed")[0].update(bytes=r.of("typed")[0]["bytes"] + 1)),
    "false_end_of_input": (87, lambda r: _add_facts(r, "I", "5 0 0")),
    "closed_file_left_behind": (74, lambda r: spoil_value(r, "appended")),
    "removed_page_back": (75, lambda r: _add_facts(r, "V", "ghosts 999999 1")),
    "advice_lost": (67, lambda r: _add_facts(r, "V", "advice 0 111")),
    "signal_to_a_pid_lost": (70, _signal_to_pid),
    "signal_to_a_pid_twice": (70, lambda r: _signal_to_pid(r, 0, 0)),
    "signal_to_another_rank_too": (70, lambda r: _signal_to_pid(r, 0, 1)),
    "two_in_a_long_section": (84, lambda r: _add_facts(r, "T", "lock.forged 0", "lock.forged 0")),
    "section_lost": (84, lambda r: _add_facts(r, "T", "lock.forged 0", "lock.forged 2")),
    "open_file_renumbered": (79, lambda r: replace_word(r.facts[0]["N"], 1, 0, "own=1:1")),
    "closed_file_renumbered": (79, lambda r: replace_word(r.facts[0]["N"], 2, 1, "appended=1:1")),
    "two_files_as_one": (79, lambda r: _add_facts(r, "N", "a=1:1 b=1:1")),
    "shells_with_one_pid": (73, lambda r: _add_facts(r, "K", "0 9", "1 9")),
    "child_lost": (65, lambda r: _add_facts(r, "V", "system 999999 ffff")),
    "child_not_waited_for": (65, _gave_up_on_a_child),
    "false_obstacle": (69, _false_obstacle),
    "unmovable_without_a_reason": (69, lambda r: _alone(r, _status(r, "n0", 0, movable=False))),
    "shared_file_changed": (64, lambda r: spoil_value(r, "mpi-io")),
    "line_twice": (85, _line_twice),
    "lines_swapped": (85, _lines_swapped),
    "line_lost_in_a_handover": (86, lambda r: _later_launcher(r, 5, slice(6, None))),
    "repeats_out_of_order": (85, lambda r: _later_launcher(r, 5, slice(4, 5), slice(3, None))),
    "gap_among_repeats": (85, lambda r: _later_launcher(r, 5, slice(3, 4), slice(5, None))),
    "words_of_ferry_in_the_output": (85, lambda r: r.printed[0]["stdout"].append("ferry: hello")),
    "error_line_lost": (85, _error_line_lost),
    "silent_stop": (39, lambda r: _stopped(r, "", {**_CRASH, "node": "elsewhere"})),
    "cut_half_named": (41, lambda r: _stopped(r, "ferry: rank 1 on n1 is stuck", _RIFT)),
    "lost_rank_unnamed": (
        39,
        lambda r: _stopped(
            r, "ferry: n1 was lost with ranks 0-1", {"kind": "lost ranks", "node": "n1", "ranks": [0, 1, 2]}
        ),
    ),
    "narrow_path_unnamed": (42, lambda r: r.events.append({"kind": "narrows stay", "node": "other", "time": 0})),
    "command_crashed": (44, lambda r: _alone(r, ("status", -11, None))),
    "commit_without_a_freeze": (24, lambda r: _moved(r, "move 0 --to n1", freeze_seconds=0)),
    "refusal_with_a_freeze": (
        24,
        lambda r: _alone(r, _order("move 0 --to n1", _move(outcome="refused", reason="no room"), status=1)),
    ),
    "outdated_file_at_home": (104, _outdated_at_home),
    "field_missing": (24, lambda r: _moved(r, "move 0 --to n1", reason=None)),
    "ok_but_failed": (24, lambda r: _alone(r, _order("move 0 --to n1", _move(), status=1, ok=True))),
    "dry_run_committed": (16, lambda r: _moved(r, "move 0 --to n1 --dry-run")),
    "listed_twice": (3, lambda r: _alone(r, _status(r, "n0", 0, copies=2))),
    "two_homes": (3, lambda r: _alone(r, _status(r, "n0", 0), _status(r, "n1", 0))),
    "stale_status": (94, lambda r: _alone(r, _order("move 0 --to n1", _move()), _status(r, "n0", 0))),
    "move_forgotten": (95, _move_forgotten),
    "move_made_again": (23, lambda r: _alone(r, _order("move 0 --to n1", _move(), _move(epoch=3)))),
    "drain_made_again": (23, lambda r: _alone(r, _order("drain n0", _move(), _move(epoch=3)))),
    "move_untold": (23, lambda r: _untold(r, "move 0 --to n1")),
    "wrong_node_unanswered": (23, lambda r: _untold(r, "drain n0", unanswered=["n1"])),
    "other_move_unanswered": (23, lambda r: _untold(r, "move 1 2 --to n1", unanswered=["n0"])),
    "spread_before_any_order": (23, lambda r: _toured(r, "", "01")),
    "spread_from_the_first_node": (23, lambda r: _toured(r, "drain n0", "0101")),
    "spread_of_a_placed_rank": (23, lambda r: _toured(r, "move 0 --to n1", "010")),
    "placed_rank_elsewhere": (4, lambda r: _toured(r, "move 0 --to n1", "010")),
    "unasked_and_no_spread": (23, lambda r: _toured(r, "drain n0", "010", cause="")),
    "elsewhere_and_no_spread": (4, lambda r: _toured(r, "drain n0", "010", cause="")),
    "abort_moved_it": (4, lambda r: _moved(r, "move 0 --to n1", outcome="aborted", reason="silent")),
    "drained_with_a_rank": (11, lambda r: _alone(r, _status(r, "n0", 0, "drained"))),
    "drain_not_done": (11, lambda r: _moved(r, "drain n0")),
    "other_destination_tried": (17, lambda r: _moved(r, "drain n0 --to n2")),
    "cap_passed": (18, lambda r: _moved(r, "move 0 --to n1 --bandwidth 1MB/s")),
    "false_alarm_of_the_launcher": (69, lambda r: r.printed[0]["stderr"].append("ferry: n0 could not be drained now")),
    # This one is lawful, and differs from the forged spreads in one point each. So nothing may be found.
    "lawful_spread": (None, lambda r: _toured(r, "drain n0", "010")),
}

# The short form fails unless it has tried all of these.
REQUIRED = [*FORGED, "message_lost", "message_twice", "messages_swapped", "message_changed", "increment_lost",
            "call_refused", "two_incarnations", "clock_jumped", "signal_twice", "digest_changed", "line_lost",
            "job_ended", "crash_unnoticed", "job_stuck", "process_left"]


def _register(name, promise, forge):
    def forgery(record):
        if record.plan["scenario"] != "orderly":
            raise LookupError
        forge(record)

    forgery.__name__ = name
    breaks(promise)(forgery)


for _name, (_promise, _forge) in FORGED.items():
    _register(_name, _promise, _forge)
