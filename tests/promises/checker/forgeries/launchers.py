"""Forgeries of launchers, silent nodes and Slurm."""

from ..base import named_nodes
from .common import breaks, first_commit, require_present_launcher, spoil_value


def _under_slurm(record):
    if not record.plan["slurm"]:
        raise LookupError


@breaks(13)
def needless_node_must_stay_on(record):
    if record.plan["slurm"] or record.plan["seat"] != "head":
        raise LookupError
    order, move = first_commit(record)
    order["words"][0], order["answer"]["must_stay_on"] = "drain", [move["from"]]


@breaks(11)
def shutdown_ended_the_job(record):
    require_present_launcher(record)
    record.events.append({"kind": "shutdown", "node": "n0", "time": record.of("launcher")[-1]["end"] - 1})
    record.of("launcher")[-1]["status"] = 143


@breaks(31)
def script_may_lose_power(record):
    next(
        order
        for order in record.commands("drain")
        if record.plan["script_host"] in named_nodes(order) and order["end"] < record.time_of("stop")
    )["status"] = 0


@breaks(31)
def state_ignored(record):
    _under_slurm(record)
    next(event for event in record.of("sick") if event["end"] < record.time_of("stop"))["drained"] = False


@breaks(43)
def silent_node_awaited(record):
    next(order for order in record.commands("move") if order.get("silent"))["time"] -= 100


@breaks(50)
def network_never_taken_again(record):
    next(event for event in record.of("recovery") if event["moved"])["received"] = 0


@breaks(55)
def no_second_allocation(record):
    _under_slurm(record)
    next(event for event in record.of("return") if event["end"] < record.time_of("stop") - 6)["back"] = False


@breaks(58)
def rank_with_the_old_agent(record):
    record.of("successor")[0]["old"] = [1]


@breaks(61)
def letter_changed(record):
    spoil_value(record, "window-letter")


@breaks(62)
def amount_seen_in_transit(record):
    spoil_value(record, "window-sum")


@breaks(86)
def job_ended_with_its_launcher(record):
    next(event for event in record.of("fault") if event["what"] == "launcher away")
    record.of("launcher")[-1]["status"] = 125
    record.printed[-1]["stderr"].clear()
