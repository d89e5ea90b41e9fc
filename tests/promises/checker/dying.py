"""Drains of nodes that fail."""

from .base import Checks, attempts

SYMPTOMS = {"flapping link": 136, "dead system disk": 138}
MEMORY_ERRORS = 5


class Dying(Checks):
    def check_dying_nodes(self):
        for order in self.record.commands("drain"):
            promise = SYMPTOMS.get(order.get("symptom"))
            if not promise or order["end"] > self.end:
                continue
            self.hold(promise, order["status"] == 0, f"{self.describe(order)} failed: {order['errors'][:400]}")
            for move in attempts(order):
                holds = "the destination was silent" not in move["reason"]
                self.hold(promise, holds, f"{self.describe(order)} blamed a sound node: {move['reason']}")

    def check_memory_errors(self):
        if "decay" not in self.plan["load"]["with"]:
            return
        for rank, facts in enumerate(self.record.facts):
            counts = [int(line.split()[-1], 16) for line in facts["V"] if line.startswith("poisoned ")]
            holds = set(counts) == {MEMORY_ERRORS}
            self.hold(137, holds, f"rank {rank} had {set(counts)} poisoned pages", len(counts))
        for order in self.orders:
            for move in attempts(order):
                holds = "cannot read" not in move["reason"]
                self.hold(137, holds, f"{self.describe(order)} failed for rank {move['rank']}: {move['reason']}")
