"""Waves, libfabric, bundles, GPUs and borrowed machines. A job counts only for the code that it reached."""

import struct
from collections import Counter

from .base import Checks, attempts, named_nodes

RESULTS = [1, 2, 3, 5, 6, 12]


class Waves(Checks):
    def conclude(self) -> None:
        super().conclude()
        self.count_lines("the gate holds", "calls held at a gate")
        self.count_lines("those that have left come back", "ways back after a wave")
        waves = self.count_lines(": wave 2, ranks", "drains with two waves or more")
        self.hold_by(139, RESULTS, waves)
        self.hold_by(140, [74, 80, 102, 104], self.count_lines("its gates open", "groups that were whole again"))
        statuses = [status["answer"] or {} for status in self.record.commands("status")]
        sightings = sum(";ofi_" in rank.get("rdma_port", "") for found in statuses for rank in found.get("ranks", []))
        self.totals["sightings of a rank on libfabric"] += sightings
        self.hold_by(143, RESULTS, sightings)
        bundles = self.all_words.count("sends bundles to node")
        self.totals["streams of bundles"] += bundles
        self.hold_by(144, [*RESULTS, 124, 125], bundles)
        if "device" in self.plan["load"]["with"]:
            self.hold_by(145, RESULTS, sum(map(len, self.commits.values())))

    def check_whole_groups(self) -> None:
        """When an order that has parted a group returns, the group is on one node."""
        homes = self.plan["homes"]
        for order in self.orders if not self.plan["parting"] and self.complete else []:
            commits = [move for move in attempts(order) if move["outcome"] == "committed"]
            moves = [move for move in commits if move["method"] == "waves"]
            if not moves or order["status"] or order["end"] > self.end:
                continue
            for home in {homes[move["rank"]] for move in moves}:
                ends = {move["rank"]: move["to"] for move in commits if homes[move["rank"]] == home}
                holds = len(ends) == homes.count(home) and len(set(ends.values())) == 1
                self.hold(141, holds, f"{self.describe(order)} left the group of {home} on {ends}")
        for start, end in self.partings if self.complete else []:
            commits = [m for m in self.history if m.get("outcome") == "committed" and m["method"] == "waves"]
            first = min(commits, key=lambda move: abs(move["time"] - start), default={})
            crashes = [crash for crash in self.crashes if crash["node"] in (first.get("from"), first.get("to"))]
            is_cut_short = any(start < crash["time"] < start + 60 for crash in crashes)
            self.hold(141, end < self.launcher["end"] or is_cut_short, f"a group stayed parted {self.at(start)}")

    def check_diaries(self) -> None:
        for event in self.record.of("diaries"):
            for rank, text in enumerate(event["texts"]):
                facts = self.record.facts[rank]
                written = [int(line.split()[2], 16) for line in facts["V"] if line.startswith("entry ")]
                count = int(facts["L"][-1]) + 1 if facts["L"] else 0
                holds = text.startswith(struct.pack(f"<{count}Q", *written[:count]).hex())
                self.hold(142, holds, f"rank {rank} had synced {count} entries, and its home has {len(text) // 16}")

    def check_loans(self) -> None:
        for event in self.record.of("loans settle"):
            if "settled" in event and self.complete:
                self.hold(146, event["settled"], f"the nodes stayed {event['nodes']} {self.at(event['time'])}")
        for order in self.record.commands("drain"):
            moved = {move["rank"] for move in attempts(order) if move["outcome"] == "committed"}
            is_done = len(moved) == len(named_nodes(order)) * self.plan["per_node"]
            if order.get("borrows") and (is_done or not self.faults_near(order) and "--timeout" not in order["words"]):
                self.hold(146, order["status"] == 0, f"{self.describe(order)} failed: {order['errors'][:400]}")
        ends = self.record.of("loan ends")
        for event in ends:
            self.hold(147, not event["ranks"], f"{event['old']} was released with ranks {self.at(event['time'])}")
        twice = [name for name, count in Counter(event["old"] for event in ends).items() if count > 1]
        self.hold(147, not twice, f"{twice} were released twice", 0)

    def check_evictions(self) -> None:
        for event in self.record.of("eviction"):
            if event["end"] < self.end:
                self.hold(148, event["freed"], f"{event['node']} was not given back {self.at(event['time'])}")
