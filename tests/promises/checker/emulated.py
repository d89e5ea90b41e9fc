"""Jobs on emulated machines. Their clocks and speed are not the driver's, so no time is judged."""

from .base import attempts
from .outcome import Outcome
from .ranks import Ranks
from .refusals import EXCUSES


class EmulatedChecker(Outcome, Ranks):
    """Each scenario promises that all else holds, on RDMA, NFS or mixed CPUs."""

    def __init__(self, record):
        super().__init__(record)
        others = [text for promise, texts in self.broken.items() if promise != self.plan["promise"] for text in texts]
        self.hold(self.plan["promise"], not others, others[:1], self.totals["messages"])

    def check_orders(self):
        for order in self.orders:
            what = self.describe(order)
            for move in attempts(order):
                if self.plan["refused"]:
                    holds = move["outcome"] != "committed" and "CPU" in move["reason"] or move["from"] == move["to"]
                    self.hold(72, holds, f"{what}: rank {move['rank']} {move['outcome']}: {move['reason']}")
                elif move["reason"] and (order["status"] or self.plan["promise"] == 72):
                    holds = self.faults_near(order) and EXCUSES.search(move["reason"])
                    self.hold(13, holds, f"{what} failed for rank {move['rank']}: {move['reason']}")
        self.hold(self.plan["promise"], self.commits_made() or self.plan["refused"], "no rank ever moved", 0)

    def commits_made(self):
        return any(self.commits.values())

    def check_fabric(self):
        for event in self.record.of("fabric"):
            holds = event["packets"] or len(event["nodes"]) < 2
            self.hold(51, holds, f"no packet took RDMA between {event['nodes']} {self.at(event['time'])}")
        warnings = [line for line in self.record.printed[0]["stderr"] if "falls back from RDMA" in line]
        self.totals["jobs that fell back to TCP"] += bool(warnings)
        if self.plan["rdma"] and not self.plan["faults"]:
            self.hold(51, not warnings, f"with no fault: {warnings[:1]}")
