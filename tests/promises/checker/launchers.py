"""Nodes that must stay on, destinations that are silent or replaced, and networks that come back."""

from .base import Checks, attempts, named_nodes

SILENCE_ALLOWED = {"cut": 2.5, "pause": 8}  # seconds, from docs/reference/outages.md
SLACK = 8


class Launchers(Checks):
    def check_needed_nodes(self):
        for order in self.record.commands("drain"):
            if not order["answer"] or order["end"] > self.end:
                continue
            said, what = set(order["answer"].get("must_stay_on", [])), self.describe(order)
            wrong = said - {self.plan["script_host"], self.plan["seat"]}
            self.hold(31 if self.plan["slurm"] else 13, not wrong, f"{what} says that {wrong} must stay on", len(said))
            if self.plan["script_host"] in named_nodes(order):
                self.hold(31, order["status"] != 0, f"{what} lets the node of the batch script lose power")

    def check_silent_destinations(self):
        for order in self.orders:
            if order.get("silent") and order["end"] < self.end:
                seconds = order["end"] - order["time"]
                allowed = SILENCE_ALLOWED[order["silent"]] * len(attempts(order)) + SLACK
                self.hold(43, seconds < allowed, f"{self.describe(order)} waited {seconds:.0f} s for a silent node")

    def check_successors(self):
        for event in self.record.of("successor"):
            self.hold(
                58,
                event["state"] == "active" and not event["old"] and not event["errors"],
                f"the new {event['node']} is {event['state']} {self.at(event['time'])}, and the old one has the "
                f"processes {event['old']}: {event['errors'][:300]}",
            )

    def check_recoveries(self):
        for event in self.record.of("carriage", "recovery"):
            promise, links = 50 if event["kind"] == "recovery" else 48, event.get("links", [])
            holds = all(address.startswith("10.91.") for address in links)
            self.hold(promise, holds, f"a moved rank had links to {links} {self.at(event['time'])}", len(links))
            self.hold(
                promise,
                event["received"] >= event["moved"] / 2,
                f"a move of {event['moved']} bytes {self.at(event['time'])} put {event['received']} on eth1",
            )
