"""Collectives, relays, clean memory, snapshots and root's commands. A job counts only for the code that it reached."""

from .base import Checks

SILENT_TRUNK_SECONDS = 5  # after which links would go round a relay that was still needed


class FullNodes(Checks):
    def count_lines(self, words: str, total: str) -> int:
        count = sum(words in line for lines in self.record.logs.values() for line in lines)
        self.totals[total] += count
        return count

    def hold_by(self, promise: int, others: list[int], checks: int) -> None:
        """The promise says that the others hold in a further setting."""
        texts = [text for other in others for text in self.broken.get(other, [])]
        self.hold(promise, not checks or not texts, "".join(texts[:1]), checks)

    def conclude(self) -> None:
        if trunks := self.count_lines("relay: has a connection", "ends of trunks"):
            self.hold_by(126, [1, 2, 5], trunks)
            self.hold_by(127, [6, 12], sum(event["what"] in ("pause", "cut") for event in self.record.of("fault")))
            self.hold_steps_without_relay()
        self.hold_by(129, [2, 67], self.count_lines("the freeze does not read them", "freezes that skipped memory"))
        self.hold_by(131, [2, 5, 6, 12], self.count_lines("do not fit into its buffer", "snapshots without room"))

    def hold_steps_without_relay(self) -> None:
        for event in self.record.of("steps without"):
            orders = [order for order in self.orders if order["time"] < event["end"] and event["time"] < order["end"]]
            if event["end"] < self.end and not orders and not self.faults_near(event):
                seconds = event["end"] - event["time"]
                text = f"without {event['node']}, two steps took {seconds:.1f} s {self.at(event['time'])}"
                self.hold(128, seconds < SILENT_TRUNK_SECONDS or event["time"] < self.started, text)

    def check_reach(self) -> None:
        for facts in self.record.facts:
            for exact, inexact in map(str.split, facts["A"]):
                self.totals["exact collectives taken over"] += int(exact)
                self.totals["sums of reals taken over"] += int(inexact)
            self.totals["sightings of huge pages"] += sum(int(kibibytes) > 0 for kibibytes in facts["Y"])

    def check_kills(self) -> None:
        for event in self.record.of("memory") if self.plan["scenario"] == "brim" else []:
            self.hold(131, not event["kills"], f"the kernel killed {event['kills']} processes for memory")

    def check_hosts(self) -> None:
        for event in self.record.of("host status"):
            if event["end"] > self.end:
                continue
            what, answer, (errors, status) = self.describe(event), event["answer"] or {}, event["new_job"]
            is_refused = status == 125 and "root has drained this host" in errors
            self.hold(134, is_refused if event["is_closed"] else status == 0, f"after {what}: exit {status}: {errors}")
            self.hold(134, answer.get("takes_new_jobs") is not event["is_closed"] and answer, f"{what}: {answer}")
            if not self.faults_near(event) and not self.disturbances(event["time"], event["end"]):
                places = [self.places(rank, event["time"]) for rank in self.record.ranks]
                due = range(places.count({event["on"]}), sum(event["on"] in each for each in places) + 1)
                jobs = [(job["node"], job["rank_count"] in due) for job in answer.get("jobs", [])]
                self.hold(133, jobs == [(event["on"], True)], f"{what}: {answer}")

    def check_host_orders(self) -> None:
        for order in self.record.commands("drain", "cancel", "undrain") if "janitor" in self.plan["actors"] else []:
            is_raced = order["words"][0] == "drain" and self.disturbances(order["time"], order["end"], but=order)
            if "--here" in order["words"] and order["end"] < self.end and not is_raced and not self.faults_near(order):
                self.hold(133, order["status"] == 0, f"{self.describe(order)} failed: {order['errors']}")
