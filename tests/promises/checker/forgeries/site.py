"""Forgeries of faults that last, of memory, signals and strangers."""

from .. import Checker
from ..base import attempts
from .common import breaks, replace_word, spoil_value


def _event(record, kind, **fields):
    return next(event for event in record.of(kind) if fields.items() <= event.items())


def _undisturbed_moves(record):
    checker = Checker(record)
    return (
        (order, move)
        for order in checker.orders
        for move in attempts(order)
        if move["outcome"] == "committed"
        and order["end"] < checker.end
        and not checker.disturbances(order["time"], order["end"], but=order)
    )


@breaks(2)
def own_work_changed(record):
    spoil_value(record, "own-work")


@breaks(2)
def staged_input_missed(record):
    spoil_value(record, "staged")


@breaks(2)
def result_gone_from_tmpdir(record):
    record.of("results")[0]["sizes"][0][1] = None


@breaks(4)
def frozen_by_a_hang(record):
    event = _event(record, "fault", what="hang")
    event["time"] = record.events[0]["time"] - 100


@breaks(7)
def messages_piled_up(record):
    record.facts[0]["M"][1] = str(1 << 20)


@breaks(7)
def agent_grew(record):
    if not record.facts[0]["M"]:
        raise LookupError
    record.of("memory")[0]["agents"]["n0"] = 1 << 20


@breaks(9)
def bystander_stopped(record):
    order, _ = next(pair for pair in _undisturbed_moves(record) if pair[1]["freeze_seconds"] > 3)
    beats = record.beats[[rank for rank in record.ranks if all(move["rank"] != rank for move in attempts(order))][0]]
    beats[:] = [beat for beat in beats if not order["time"] < int(beat[1]) / 1e9 < order["end"]]


@breaks(13)
def healthy_spare_not_tried(record):
    _event(record, "fault", what="hang").update(whom="spare", early=True, healthy_spare=True, how="hung", status=1)


@breaks(36)
def killed_for_memory(record):
    if not record.plan["memory_limit"]:
        raise LookupError
    record.of("memory")[0]["kills"] = 1
    record.of("launcher")[-1]["status"] = 137


@breaks(37)
def second_twin(record):
    order, move = next(pair for pair in _undisturbed_moves(record) if pair[1]["method"] == "replay")
    order["answer"]["moves"].insert(0, {**move, "outcome": "aborted", "reason": "forged", "phase": "copy"})


@breaks(42)
def narrows_stopped_the_job(record):
    record.events.append({"kind": "stuck", "what": "the job's end", "time": record.of("narrows stay")[0]["time"]})


@breaks(44)
def drain_hung(record):
    _event(record, "fault", what="hang")["status"] = -9


@breaks(47, needs_exit_0=False)
def scancel_passed_for_a_loss(record):
    next(event for event in record.of("failure") if event["how"] == "scancel")
    record.of("launcher")[-1]["status"] = 125


@breaks(48)
def wrong_network(record):
    if "eth1" not in record.plan["options"]:
        raise LookupError
    record.of("traffic")[0]["received"].reverse()


@breaks(49)
def no_fallback(record):
    record.events.append(
        {"kind": "stuck", "what": "the job's end", "time": record.of("second network stays down")[0]["time"]}
    )


@breaks(63, needs_exit_0=False)
def spawn_ignored(record):
    next(event for event in record.of("failure") if event["how"] == "spawn")
    record.of("launcher")[-1]["status"] = 42


@breaks(65)
def background_command_killed(record):
    record.packed[next(rank for rank in record.ranks if record.packed[rank])] = None


@breaks(70)
def numbered_signal_twice(record):
    record.facts[0]["J"].append(record.facts[0]["J"][0])


@breaks(70)
def numbered_signal_lost(record):
    checker = Checker(record)
    event = next(
        event
        for event in record.of("numbered signals")
        if event["sent"] and event["sent"][0][1] < min(checker.left_at(event), checker.end)
    )
    record.facts[event["rank"]]["J"].remove(str(event["sent"][0][0]))


@breaks(71)
def cpu_time_began_anew(record):
    replace_word(record.facts[0]["U"], 5, 0, "0")


@breaks(73)
def children_with_one_pid(record):
    record.facts[0]["C"][0] = record.facts[1]["C"][0]


@breaks(77, needs_exit_0=False)
def synced_file_only_on_another_node(record):
    event = record.of("all disks")[0]
    event["hashes"]["other"] = event["hashes"].pop(dict(event["last_places"])[0])


@breaks(77, needs_exit_0=False)
def synced_file_on_no_disk(record):
    hashes, grid = record.of("all disks")[0]["hashes"], record.facts[0]["B"][0].split()[2]
    hashes.update({node: [digest for digest in digests if digest != grid] for node, digests in hashes.items()})


@breaks(78)
def hole_filled(record):
    record.facts[0]["F"].append(next(line for line in record.facts[0]["F"] if line.startswith("traits")) + "1")


@breaks(82)
def full_disk_ended_the_drain(record):
    _event(record, "fault", how="full", healthy_spare=True)["status"] = 1


@breaks(96)
def log_readable(record):
    record.of("log")[0]["mode"] = 0o644


@breaks(98)
def wrong_key_accepted(record):
    _event(record, "intrusion", without="key")["got"] = ""


@breaks(99)
def key_found(record):
    record.of("search")[0]["found"] = True


@breaks(100)
def stranger_read_a_file(record):
    _event(record, "intrusion", without="rights")["got"] = "/tmp/file"
