"""Deadlines, storms, bad spares and outages."""

from collections import Counter

from .base import NEVER, Checks, attempts, named_nodes, option

SOON = 30  # seconds, for what the documents say happens within seconds


class Emergencies(Checks):
    def check_deadlines(self):
        for event in self.record.of("notice"):
            seconds = event.get("end", NEVER) - event["time"]
            if event.get("raw", 0) <= 0.8501 * event["seconds"]:
                text = f"{event['node']} had {event['seconds']:.1f} s by {event['how']}, and took {seconds:.1f}"
                text += f"; a raw copy takes {event['raw']:.1f}" if "raw" in event else ""
                holds = event.get("done") and seconds <= event["seconds"]
                self.hold(106 if "raw" in event else 107, holds, f"{text}: {event.get('errors', '')[:300]}")

    def check_storms(self):
        for event in self.record.of("storm"):
            counts, share = Counter(event["places"]), self.plan["per_node"]
            most = share if self.plan["spares"] >= len(event["nodes"]) else 2 * share
            self.hold(107, max(counts.values()) <= most, f"after the storm on {event['nodes']}: {dict(counts)}")
            idle = set(self.plan["nodes"]) - set(counts) - set(event["nodes"])
            self.hold(107, not idle, f"the spares {idle} stayed empty: {dict(counts)}")

    def check_whole_drains(self):
        """A drain that nothing cuts short empties a node, or leaves it as it was."""
        for order in self.record.commands("drain"):
            is_alone = not self.disturbances(order["time"], order["end"], but=order)
            if order["status"] == 1 and is_alone and order["end"] < self.end and not option(order, "--timeout"):
                for node in named_nodes(order):
                    last = {move["rank"]: move["outcome"] for move in attempts(order) if move["from"] == node}
                    holds = "committed" not in last.values() or set(last.values()) == {"committed"}
                    self.hold(108, holds, f"{self.describe(order)} moved only a part of {node}: {last}")
        for event in self.record.of("overfilled"):
            left = sorted(event["after"].count(node) for node in event["nodes"])
            due = [0 if self.plan["spares"] else self.plan["per_node"], self.plan["per_node"]]
            self.hold(108, left == due, f"{event['nodes']} were drained with too little room: {event['after']}")

    def check_bad_spares(self):
        for event in self.record.of("fault"):
            if event["what"] == "bad spares" and "places" in event:
                what = f"the spares were {event['kinds']}, and {event['sound']} was sound"
                holds = event["status"] == 0 and not event["kinds"].keys() & set(event["places"])
                self.hold(109, holds, f"{what}; the ranks are on {event['places']}: {event['errors'][:300]}")
                self.hold(109, event["seconds"] < SOON, f"{what}; the drain took {event['seconds']:.0f} s")

    def check_outages(self):
        for event in self.record.of("fault"):
            if event["what"] == "outage":
                what = f"{event['node']} was silent ({event['how']}) for {event['end'] - event['time']:.0f} s"
                self.hold(110, self.complete, f"{what}, and the job ended with {self.status}: {self.last_words}")
                self.hold(110, "waiting for" in self.all_words, f"{what}, and the launcher did not say that it waited")
        for event in self.record.of("certain death"):
            seconds = self.launcher.get("end", NEVER) - event["time"]
            self.hold(110, self.status == 125 and seconds < SOON, f"exit {self.status}, {seconds:.0f} s after a death")

    def check_revenants(self):
        for event in self.record.of("revenant"):
            self.hold(
                110, event["waited"] and event["ended"], f"the wait for {event['node']} did not end as it was set"
            )
            holds = not event["ranks"] and "running" not in event["states"]
            self.hold(
                111, holds, f"20 s after {event['node']} woke it had {event['ranks']} processes: {event['states']}"
            )
            for later in self.record.of("next job"):
                seconds = later["end"] - event["woke"]
                self.hold(111, later["status"] == 0 and seconds < 2 * SOON, f"its agent was busy for {seconds:.0f} s")

    def check_convalescence(self):
        for event in self.record.of("convalescence"):
            self.hold(112, not event["closed"], f"{event['closed']} stayed closed after 100 s of health")
